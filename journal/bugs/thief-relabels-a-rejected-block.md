# Open: a thief can relabel a rejected block after the seal

**Found by** a tester (a model), on real nodes, while it tried to break a fix. `dfdd41a6` does not have it.

## How it showed

Judges had rejected block 3 for its label, and the key was sealed at block 5. The thief signed block 3's bytes with another label. Its publish got 200, and four running nodes delivered it as a sibling.

## Cause

No hash covers a label, and nothing shows when a header was signed. A sealed history must take the owner's correction of a label, or a confirmed block stays rejected for good. The thief's looks the same.

## Fix

None yet. The earlier fix stays, since the bug that it ended lost a confirmed block with no attacker.

Left to try: take a new label under a seal only if most trusted nodes hold that header, or else most contacts that held it before the seal.

## Test

`TestAThiefCannotRelabelARejectedBlockAfterTheSeal`, which is expected to fail.

## Cost

None.

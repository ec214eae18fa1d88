# A confirmed replacement can yield to a later block that spread first

**Found by** the second tester of the fixes to failovers (a model).

## How it showed

A primary replaced block 2 and died. A standby's block 2 reached most peers, and got no receipts. The standby then had the replacement confirmed. The primary came back, polled, and built on the standby's failed block.

## Cause

[The poll](failed-original-beats-confirmed-replacement.md) asks which was saved first. Peers look just the same [when the standby's block is the confirmed one](stale-replacement-beats-confirmed.md).

## Fix

None. Before that fix this case passed and the other failed. I kept the fix, since the other case needs only a cut and a failover, and this one also lost receipts and a repeat on another node.

## Test

`TestAPrimaryKeepsAReplacementThatWasConfirmedAfterALaterBlockSpread` is expected to fail.

## Other options, and wrong guesses

The finder proposed that no node confirm a replacement while it holds a later original. Only the makers can trust the ages, and the standby would then answer `rival` for a replacement that the primary had had confirmed. Both cases need a header that names what it replaces.

## Cost

None.

## How it ended

[A key no longer chooses](../every-version.md), and streams hand over both blocks. The test asks for that, and passes.

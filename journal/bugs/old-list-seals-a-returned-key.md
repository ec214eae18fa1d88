# Open: an old list seals a returned key for good

**Found by** a tester (a model), on real nodes, while it tried to break a fix. `dfdd41a6` does not have it.

## How it showed

A key was sealed at block 5, listed again, had blocks 6 to 10 confirmed, and left unsealed. A node that had been down started with the file that had the seal, and got the newest 5 s later. It was ready without those blocks, with no gap and the note `block_excluded`.

## Cause

A seal now outlasts its entries. Trusted nodes [lift one](missed-return-keeps-a-seal.md) only if the node has heard most of them state it. This node had not, so its seal looks like one that only its own operator gave.

## Fix

None yet. Lifting every such seal would bring back the thief's blocks after a withdrawn entry, which is worse.

Left to try: lift it when most trusted nodes say that the key was a producer after the seal's end, and name a later block that they hold.

## Test

`TestAnOldListSealsNoReturnedKeyForGood`, which is expected to fail.

## Cost

None.

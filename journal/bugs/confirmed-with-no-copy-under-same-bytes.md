# A block that no other node had was confirmed

**Found by** the tester of a key's numbers (a model).

## How it showed

A cut-off primary had blocks 4 and 5 pending. The standby's 4 and 5 were confirmed, and both 5s had the same bytes. After the heal the primary published 6, and all three of its blocks got 200. No other node had its 4.

## Cause

A replica followed a block's predecessors by their bodies, so it took 6 to follow the standby's 5, and gave a receipt for its whole history. The producer took that to cover its own.

## Fix

A receipt's base lies above every number at which the replica lacks the history that a successor names. Replicas and the producer follow predecessors by lineage, so a receipt waits for the history that the block names.

## Test

`TestAReceiptDoesNotCoverAnotherBranchThatHasTheSameLastBody`.

## Other options, and wrong guesses

I first only raised the base, for fear that a lost block which was signed again with another lineage would stop its key. The tester then showed block 6 confirmed without its history. The producer sees such a break too, and its `linked` passes over it.

## Cost

Blocks below such a number need receipts of their own. A replica of the last release still gives the wide receipt, and a producer of that release does not pass over such a break until it is upgraded.

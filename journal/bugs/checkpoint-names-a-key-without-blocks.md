# Removing a key that never published made every checkpoint invalid

**Found by** a tester (a model), on real processes, in 4 runs of 4. It came with `81fde6d2`, which gave such a key a record of its removal.

## How it showed

`GET /v1/checkpoint` answered with a cursor that every node refused as "cut short or altered", after restarts too.

## Cause

A checkpoint had a mark for each key that the store knew, and that of a key without blocks is at number 0. No cursor may have such a mark.
A key of which the node had only a header, or only blocks above a hole at block 1, did the same for as long as that lasted.
A second tester (a model) found that case, when a small block 2 overtook a large block 1, or a judge deferred block 1. `f7e2ce67` has it too.

## Fix

A checkpoint leaves such keys out, as a stream's own cursor does. A producer that a cursor does not name begins at block 1.
The other places that build a cursor check the number already.
Such a checkpoint may be stored beside a snapshot, so it is now read, without that mark. Any other mark at number 0 is still refused.

**Tests.** `TestACheckpointLeavesOutAKeyOfWhichNoBlockCanBeDelivered`, and `TestACheckpointOfAnEarlierReleaseThatNamesAKeyWithoutBlocksIsRead` on a text from `f7e2ce67`. Both testers' scripts pass. The fix costs nothing.

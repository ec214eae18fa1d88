# A full node stayed full though its consumer had acknowledged all that it could

**Found by** the tester of the clients (a model).

## How it showed

A consumer had filled the disk limit. It came back and acknowledged blocks 1 to 14. The room went to blocks 16 to 27, block 15 did not fit, and the stream waited there for good.

## Cause

A save that failed went to the back of the queue, so the bodies were saved in a rotated order. And the store kept no room for the block that fills a hole.

## Fix

After saves have failed, each producer's lowest numbers go first, and its next block may join a queue that is full. While there is a consumer, a block above a hole leaves a sixteenth of the room free, at most 16 MiB and at least its own size.

## Test

`TestRoomThatAConsumerFreesGoesToTheBlocksThatItWaitsFor`, `TestBlocksAboveAHoleLeaveRoomForTheOneThatAConsumerWaitsFor`. The exception for a full queue has `TestAProducersNextBlockEntersASaveQueueThatItsLaterOnesHaveFilled`.

## Cost

After a disk fault, live blocks wait behind the older ones in the queue. A next block that was larger than the room kept for it [could still be shut out](far-larger-block-shut-out.md).

# A start waited for blocks that their announcers did not have

**Found by** the random schedules of the simulator.

## How it showed

In 1082 a node that lacked nothing took 17 s to get ready. Two peers, 4.6 s apart, each passed on a header from the other side of a partition.

## Cause

A starting node takes a Record as a possible claim to the block, and asks its sender for up to 5 s. A Describe has no answer that says no. But these Records are sent only by nodes that lack the block.

## Fix

Such a Record is marked bare, and is no claim.

## Test

Schedule 1082, in `TestSchedulesThatWereOnceUnreadyForNothing`.

## Other options, and wrong guesses

I first suspected peers that could not hear the node, since the partition is one-way.

## Cost

A byte in each Record. Those of older peers still cause the wait.

# A store that had lost `heads.log` took itself to have missed nothing

**Found by** the tester of the core (a model).

## How it showed

The second half of `crash-loop-ready-early`: a node was ready with a quarter of the blocks, and named the producer as over its rate.

## Cause

The journal holds the wall times of the runs. Without it the downtime read as zero, so the node's own blocks seemed to show that it had been there all along.

## Fix

`Store.KnowsDowntime` says whether every stop since a block was measured. A block for which it was not, or for which the wall clock went back, no longer bounds the room for missed time.

## Test

`TestAStoreThatHasLostItsJournalLeavesRoomForAnyDowntime`. The chain's test world now gives its stores a wall clock. The journal is then written at once, so `TestAStartWaitsForAHeaderThatCameWhileItsDiskWasFull` needs a disk with no room at all to keep its node from starting.

## Other options, and wrong guesses

A wall clock that stood still while the machine was off cannot be told from a short stop. The room for what most peers hold covers that.

## Cost

None.

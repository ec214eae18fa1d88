# With the documented disk, 30 minutes down left a node unready for over an hour

**Found by** the tester of the operator's tools (a model).

## How it showed

The node kept blocks 1 to 82 while its peers had pruned to 25, and had no room for what it had missed.

## Cause

The store's clock stands while the node is down, so old blocks looked young even when the store was full.

## Fix

A store that is nearly full, or a producer that is over its share, drops blocks that most peers have pruned and that are past the window with downtime counted. Consumers still keep theirs.

## Test

`TestANodeWithRoomForOneRetentionPeriodCatchesUpAfterALongStop`, `TestAFullStoreDropsEarlyOnlyWhatPeersAndTheWallClockBothCallOld`.

## Other options, and wrong guesses

Either witness alone can be wrong: a wall clock jumps, and peers that joined from a checkpoint have high bases.

## Cost

Such a node gives up the 30 minutes of grace for those blocks.

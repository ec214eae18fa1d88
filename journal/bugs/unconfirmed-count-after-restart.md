# After a restart, ten pending blocks counted as one

**Found by** the tester of the operator's tools (a model).

## How it showed

The status and the metric said 1.

## Cause

They counted the blocks that the node asks about, and of an earlier run's that is only the last.

## Fix

They also count the earlier run's blocks above the highest that is known to be confirmed.

## Test

`TestPendingBlocksAreCountedAfterARestart`.

## Cost

Until its last block is confirmed again, a restarted node also counts blocks whose confirmation no caller waited for.

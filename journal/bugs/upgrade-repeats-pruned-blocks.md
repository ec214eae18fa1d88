# After an upgrade, pruned blocks came again

**Found by** the tester of an earlier fix, a model, on real processes.

## How it showed

`f7e2ce67` had pruned 100 blocks, and 60 still lay in a segment. After the upgrade every reader got those again, marked.

## Cause

The [rule for reused numbers](reused-expired-number-never-delivered.md) asked whether a block had expired when the base moved. That release did not note the time, which read as zero. The fault was never released.

## Fix

Without that time the present counts.

## Test

`TestABlockThatAnEarlierReleaseHasPrunedDoesNotCountAsReused`.

## Cost

None.

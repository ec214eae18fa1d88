# A missing parent made every receipt walk the history

**Found by** an independent tester (a model), on real processes.

## How it showed

A deferred block 2 was replaced, with block 3 already built on it. With 60,000 blocks above, a replica needed 57 ms of its event loop for each block, against 0.7. All three replicas turned unready.

## Cause

`linkedFrom` walked from each block down to the lowest unlinked number. So did `HoldsDownTo`, `Root` and the producer's `coveredBy`.

## Fix

They [jump between the numbers that need a look](replacement-slows-every-publish.md).

## Test

`TestTracingABranchVisitsNoMoreOfALongHistoryThanOfAShortOne`.

## Cost

None of its own.

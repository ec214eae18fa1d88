# One replacement made every later publish walk the history

**Found by** an independent tester (a model), on real processes.

## How it showed

With 80,000 blocks above a confirmed replacement, a burst of 400 stalled the producer's event loop for 6 s. It turned unready, and refused about 300.

## Cause

`BranchOf` runs for each block. It copied, hashed and looked up every header above the lowest replaced number.

## Fix

The store keeps the numbers at which a walk has to look: those with several versions, a replacement, or a successor that names another. `Store.Descend` jumps between them, and every walk down a branch uses it.

The store had the same mistake in three places. These are single runs with 540,000 blocks, on a shared machine:

| under the store's lock | before | after |
| --- | --- | --- |
| A pruning of 3,000 blocks, which sought the expired ones among all | 21 ms | 6 ms |
| The same beside a young sibling, which moved all entries for each block | 610 to 740 ms | 27 to 48 ms |
| An own block's save above an early hole, which summed the bytes above it | 17 ms | 17 ms once, then 0.04 |

A pruning still passes once over the list of arrivals, and over the expired blocks that a consumer keeps: 42 ms for all 540,000.

## Test

`TestTracingABranchVisitsNoMoreOfALongHistoryThanOfAShortOne`, `TestDescendStopsWhereAWalkWould`, `TestSavingAndPruningDoNotVisitTheMiddleOfAHistory`.

## Cost

8 bytes for each retained block. A walk still grows with the forks on its way.

# A slow CheckTx stranded a burst

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

A sentry whose `CheckTx` took 5 ms passed on a third of 3,000 transactions.

## Cause

A batch outlasted the judge's time. Judged again, its transactions were in the cache, which counted as a rejection.

## Fix

CometBFT's own reactor carries all transactions, and the reposts are gone: see [the decision](../cometbft-transactions.md).

## Test

`TestABacklogOfLargeAndSmallTransactionsIsCommittedInOrder`, which failed before. The tester's case passes.

## Cost

More upload: [the decision](../cometbft-transactions.md#cost) has the figures.

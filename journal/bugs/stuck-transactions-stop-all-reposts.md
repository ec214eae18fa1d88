# Leftovers stopped all reposts

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

Behind 300 transactions that no validator wanted, ten good ones were never sent.

## Cause

Only the oldest 256 were posted again.

## Fix

CometBFT's own reactor carries all transactions, and the reposts are gone: see [the decision](../cometbft-transactions.md).

## Test

`TestABacklogOfLargeAndSmallTransactionsIsCommittedInOrder`, which failed before. The tester's case passes.

## Cost

More upload: [the decision](../cometbft-transactions.md#cost) has the figures.

# A backlog crawled

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

1,500 transactions were committed at 257 every 20 s.

## Cause

A repost needed two ticks among the oldest 256.

## Fix

CometBFT's own reactor carries all transactions, and the reposts are gone: see [the decision](../cometbft-transactions.md).

## Test

`TestABacklogOfLargeAndSmallTransactionsIsCommittedInOrder`, which failed before. The tester's case passes.

## Cost

More upload: [the decision](../cometbft-transactions.md#cost) has the figures.

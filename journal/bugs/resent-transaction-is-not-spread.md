# A transaction that was sent again waited 138 s

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

It had failed in its block, and the user sent the same bytes.

## Cause

A topic takes equal bytes once in two minutes.

## Fix

CometBFT's own reactor carries all transactions, and the reposts are gone: see [the decision](../cometbft-transactions.md).

## Test

`TestABacklogOfLargeAndSmallTransactionsIsCommittedInOrder`, which failed before. The tester's case passes.

## Cost

More upload: [the decision](../cometbft-transactions.md#cost) has the figures.

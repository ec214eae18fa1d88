# Transactions with nonces stuck for minutes

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

Of 300 from one account, up to 180 stayed on the RPC node. A small one also overtook a large one.

## Cause

A topic has no order, and remembered the rejection of one that came early.

## Fix

CometBFT's own reactor carries all transactions, and the reposts are gone: see [the decision](../cometbft-transactions.md).

## Test

`TestABacklogOfLargeAndSmallTransactionsIsCommittedInOrder`, which failed before. The tester's case passes.

## Cost

More upload: [the decision](../cometbft-transactions.md#cost) has the figures.

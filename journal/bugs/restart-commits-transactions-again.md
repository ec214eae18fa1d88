# A restart committed transactions again

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

x=1 was committed, then x=2, and after a clean restart of a validator x=1 again.

## Cause

The topic offers a message for 10 s, committed or not, and the restarted node had forgotten it.

## Fix

CometBFT's own reactor carries all transactions, and the reposts are gone: see [the decision](../cometbft-transactions.md). A node rejects posts that are in its last two minutes of blocks.

## Test

`TestTheTopicBringsNoCommittedTransactionBackAfterARestart`, which committed one twice before. The tester's case passes.

## Cost

More upload: [the decision](../cometbft-transactions.md#cost) has the figures.

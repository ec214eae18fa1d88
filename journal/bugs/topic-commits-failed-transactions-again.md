# The topic committed failed transactions again, with no fault

**Found by** an independent tester (a model), on real processes.

## How it showed

Of 150 posts that failed in their blocks, up to 40 were committed again, and up to 9 of those three to seven heights later.

## Cause

The connector remembered only the blocks before its start, and left the rest to the mempool's cache. That drops what fails, and overflows.

## Fix

The topic's judge first reads the blocks that were stored since its last call, and keeps their keys for two minutes. That replaces the second reading after block sync. A node that lags defers posts, since it cannot tell.
The case then had 6 repeats, all within two heights. Those come from CometBFT's mempool reactor: its own layer had 7.

Another tester showed that a node which returns from a pause passes failed transactions on before it knows that it lags: 11 came again, some 20 heights later. CometBFT's own layer had 75.
So a node refused one from a peer that was still below its block 3 s after the commit. Two runs then had none and 2, which were three heights late.
That rule [lost transactions](resent-transaction-is-dropped.md), and [a mark on posts](../cometbft-repeats.md) has replaced it.

## Test

`TestAPeerThatLagsBringsNoFailedTransactionBack`, `TestTheTopicBringsNoFailedTransactionBackToARunningNode`, `TestANodeThatLagsDefersTheTopicsTransactions` and `TestCommittedTransactionsAreKeptForTheTopicsMemoryAndReadOnce`.

## Cost

Each block is read and hashed once more, and each transaction takes an entry of 40 bytes in a map for two minutes.

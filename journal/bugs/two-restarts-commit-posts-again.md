# Two restarts committed posts again

**Found by** the tester of the connector's fixes, a model, on real processes.

## How it showed

Two validators restarted close together, and 122 of 1,895 posts were committed twice.

## Cause

[The first fix](restart-commits-transactions-again.md) filtered only the topic. A node that was two blocks behind took committed posts, and its reactor gave them to the other's empty cache.

## Fix

A start loads the last two minutes of transactions before it has a peer, and holds them against peers too. Those that failed in their block may come again, as in CometBFT.
Since [a later fix](resent-transaction-is-dropped.md), they are held only against what a peer marks as a post.

## Test

`TestAPeerBringsNoCommittedTransactionBackAfterARestart`, which failed before. The tester's case passes.

## Cost

One more hash for each transaction from a peer.

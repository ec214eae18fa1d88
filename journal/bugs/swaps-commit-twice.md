# A swap of peers committed a transaction twice

**Found by** an independent tester (a model), on real processes.

## How it showed

It was sent once, through a node that stayed over two minutes behind, and succeeded at heights 63 and 175.

## Cause

It stayed in that node's mempool, which CometBFT offers to each new peer. The connector swaps a peer about once a minute, and the other caches had overflowed.

## Fix

A node that lags holds back from a further peer what it has offered to others, until it has caught up: see [the decision](../cometbft-repeats.md).

## Test

`TestANodeThatLagsOffersItsMempoolToAFurtherPeerOnlyOnceItIsLevel`, which failed before. The tester's case passes.

## Cost

If the earlier peers lose such a transaction, it waits until the node has caught up.

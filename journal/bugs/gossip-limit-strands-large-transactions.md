# A limit on gossip stranded large transactions

**Found by** a tester, a model, on real processes.

## How it showed

With `experimental_max_gossip_connections_to_non_persistent_peers = 1`, a transaction over 128 KiB was never sent.

## Cause

The topic's stand-in peer took the only place.

## Fix

CometBFT's own reactor carries all transactions, and the reposts are gone: see [the decision](../cometbft-transactions.md).

## Test

`TestABacklogOfLargeAndSmallTransactionsIsCommittedInOrder` has that setting, and failed before. The tester's script was not kept.

## Cost

More upload: [the decision](../cometbft-transactions.md#cost) has the figures.

# A distant CometBFT node fell ever further behind

**Found by** an independent tester (a model), on real processes.

## How it showed

At 50 Mbit/s, 150 ms round trips and 0.5 MB/s of transactions, a node that had been stopped for a minute was at height 50 of 223 after 303 s. CometBFT's own layer took 56 s.

## Cause

Streams give way to blocks, and that takes a round trip. So this node granted them 6.7 Mbit/s, and 0.4 while a block arrived. Block sync asks two peers for each block, and drops those that are slow.

## Fix

A node that syncs has no use for a quick proposal. `Node.FavourStreams` lifts both cuts, and the connector sets it until it has synced. The case then took 40 s.

Leaving block sync early, to use the stored proposals, was not built: the node would say that it has caught up when it has not, and state sync and heights beyond the retention would gain nothing.
Under loss a stream is still as slow as its congestion control makes it.

## Test

`TestFavouredStreamsHaveHalfOfTheDownlinkFromAfarAndBesideBlocks`.

## Cost

While a node syncs, its blocks share the downlink, and by arithmetic take up to twice as long. Other nodes' grants are the same.

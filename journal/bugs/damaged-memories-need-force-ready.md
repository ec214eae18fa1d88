# Open: a network whose memories of peers are all damaged does not start

**Found by** an earlier round, which stated it as a limit; judged a bug by the reviewer of the record (a model).

## How it showed

Every node lost its store and had a damaged `peers` file. None got ready until `force-ready`.

## Cause

Such a node accepts only ready peers as a quorum. The promise gives a node that remembers nobody the quorum of the bootstrap addresses.

## Fix

None, by choice. The node knows that it had peers, and the bootstrap quorum could make it ready beside one other node, and so sign a number again. A right answer goes before availability. It takes `force-ready` on up to three nodes.

## Test

`TestANetworkStartsThoughEveryMemoryOfPeersIsDamaged` is expected to fail.

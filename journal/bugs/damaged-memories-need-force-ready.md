# A network whose memories of peers were all damaged did not start

**Found by** earlier work, which stated it as a limit; judged a bug by the reviewer of the record (a model).

## How it showed

Every node lost its store and had a damaged `peers` file. None got ready until `force-ready`.

## Cause

Such a node accepted only ready peers as a quorum, so all waited for each other.

## Fix

Heads says that its sender is in that state. Once most of the bootstrap nodes have answered, such peers count like ready ones. Had their files been missing, they would have been ready by then.

## Test

`TestANetworkStartsThoughEveryMemoryOfPeersIsDamaged` and `TestNodesWithDamagedMemoriesNeedTheirBootstrapNodeAndThreeOfTheirKind`.

## Other options, and wrong guesses

The bootstrap quorum alone made a producer ready beside one wiped node, without its own block.

## Cost

One flag bit. Four such nodes that include most of the bootstrap nodes get ready while every holder is down, as four with empty disks do. A network with too few nodes for a quorum of ready peers still needs `force-ready`.

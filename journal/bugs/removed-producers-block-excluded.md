# Open: a removed producer's confirmed block can stay excluded

**Found by** an earlier round, which stated it as a limit; judged a bug by the reviewer of the record (a model).

## How it showed

A block is confirmed by three replicas behind a partition. One of them dies, and the producer is removed. After the heal the other nodes do not take the block. Those that meet a holder name it in their status. An earlier round measured that among 1,000 nodes only 12 to 29% do within 30 s.

## Cause

Nothing in a block proves when it was signed. Two holders of a confirmed block look exactly like two accomplices of a removed key, so a node wants `confirmations` of them.

## Fix

None. Taking one holder's word was tried in [an earlier round](../removed-producers.md), and lets a removed key add blocks through any one peer. Telling the two apart takes signed receipts that travel with the block, which is a new protocol. Retiring the key at that block makes every node take it.

## Test

`TestARemovedProducersConfirmedBlockSpreadsThoughAReplicaIsGone` is expected to fail.

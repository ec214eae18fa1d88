# A removed producer's confirmed block stayed excluded

**Found by** earlier work, which stated it as a limit; judged a bug by the reviewer of the record (a model).

## How it showed

A block is confirmed by three replicas behind a partition. One of them dies, and the producer is removed. After the heal the other nodes do not take the block. Those that meet a holder name it in their status. An earlier round measured that among 1,000 nodes only 12 to 29% do within 30 s.

## Cause

Nothing in a block proves when it was signed. Two holders of a confirmed block look exactly like two accomplices of a removed key, so a node wants `confirmations` of them.

## Fix

[One holder's word is enough](../removed-producers.md#one-witness-after-all), within the ceiling and the hour.

## Test

`TestARemovedProducersConfirmedBlockSpreadsThoughAReplicaIsGone`.

## Cost

One accomplice can extend a removed key as far as three could.

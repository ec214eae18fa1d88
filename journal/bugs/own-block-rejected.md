# A producer never learnt that its peers rejected its block

**Found by** an earlier tester (a model).

## How it showed

Its later blocks stayed pending, and its status showed nothing.

## Cause

No message said so.

## Fix

A node answers a Confirm with the new message Objection, which names the producer's lowest blocks that its application rejects or has deferred for 10 s. A relay passes it back. The producer has the note `own_block_rejected`.

## Test

`TestAProducerLearnsWhichBlockItsPeersDoNotTakeAndCanReplaceItAfterARestart`.

## Cost

One new message type, which older nodes skip.

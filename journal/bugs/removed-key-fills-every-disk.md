# A removed key stopped the only producer

**Found by** an independent tester (a model), on real processes. No release had it.

## How it showed

A deleted key's thief, with one more node, published 40 MiB into rooms of 100. The only producer then got `disk_full` at 59 MiB.

## Cause

The pool for late blocks was the part of one more producer, which beside one is half of the room. Late blocks also lowered the parts of several producers.

## Fix

The pool is an eighth of the room, and counts in no producer's part. [It cannot be nothing](../disk-shares.md#demands-that-cannot-both-be-met).

## Test

`TestWhatFormerKeysAddSharesOnePoolAcrossRestarts`, `TestWhatARemovedKeyAddsStaysInItsPoolThoughMostPeersHoldMore`.

## Cost

What a minority confirms after a removal waits, with `producer_over_share`, once it is over an eighth of a node's room.

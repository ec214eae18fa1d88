# Among 60 producers no node could join

**Found by** the tester of those columns, a model, on real processes.

## How it showed

A joiner stayed at `no_quorum`, and each of its peers counted `drop_oversized`. No release had this.

## Cause

The answer to a digest was sized part by part. But the columns that [tell a key's part of the disk](../changes-of-producers.md) are sent for all heads once one has them, so the whole was longer than its parts. No test saw it, because the network of the core's tests carried messages of any size.

## Fix

The whole answer is sized. That network now panics on a message that a session would drop.

## Test

`TestANodeJoinsAmongManyProducersOfWhichOneIsLargeOrFormer`.

## Cost

Up to 16 sizings of one datagram for each answer, where each part was sized once.

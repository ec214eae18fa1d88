# Below a checkpoint a node fetched far ahead of a stream

**Found by** the tester of the last fixes to the store (a model).

## How it showed

A node began at a checkpoint whose earlier blocks were still young at its peers. A stream read three of them and closed. The node fetched 70 to 150 MB, where about 8 MiB are stated.

## Cause

The limit counted only saved blocks, and many more headers were awaited by then.

## Fix

[The limit is applied to each header](../expired-blocks.md), and counts awaited bytes.

## Test

`TestBlocksBelowACheckpointAreFetchedOnlyALittleAheadOfAStream`.

## Cost

None.

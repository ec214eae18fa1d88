# Open: below a checkpoint a node fetches far ahead of a stream

**Found by** the tester of the last fixes to the store (a model).

## How it showed

A node began at a checkpoint whose earlier blocks were still young at its peers. A stream read three of them and closed. The node fetched 70 to 150 MB, where about 8 MiB are stated.

## Cause

Not traced. The limit counts only saved blocks, and many more headers are probably awaited by then.

## Fix

None. It was found after the last change to the core.

## Test

`TestBlocksBelowACheckpointAreFetchedOnlyALittleAheadOfAStream` is expected to fail.

## Cost

None.

# A node that was full for a consumer never gave it its gap after a restart

**Found by** the tester of sentries and streams (a model).

## How it showed

A consumer stood at blocks that were gone, later blocks filled the store, and the node restarted. The consumer got neither blocks nor a gap, and the node never got ready.

## Cause

A start does not end while the disk is full, and no search began during a start. Room could come only from the consumer, which waited for the search.

## Fix

A start that waits for its disk searches too, from 5 s after a quorum has answered.

## Test

`TestAStartThatWaitsForAFullDiskStillGivesAGap`.

## Cost

None.

# A nearly full store with a consumer saved four blocks a second

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

With 8 MB free, a node fell behind ten blocks of 1 KB a second for good, and a producer's concurrent publishes got false 507s.

## Cause

The last sixteenth of the room is kept for a consumer's next block. The index lacks a batch until its sync, so all but its first block seemed to lie above a hole.

## Fix

A refusal ends the run before it, and the block is weighed again once that is saved.

## Test

`TestANearlyFullStoreWithAConsumerSavesAWholeBatch`, which failed before. Both of the tester's cases pass.

## Cost

In that sixteenth each block takes a sync of its own.

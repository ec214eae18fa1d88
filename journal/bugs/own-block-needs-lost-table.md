# A publish failed on a healthy disk after an earlier fault

**Found by** a developer (a model), in seed 249 of `TestRetentionThroughRandomFaults`.

## How it showed

A full disk had failed the table's write for a relayed block. Long after, the node's next own publish failed with "the segment's table cannot be written".

## Cause

A segment that has lost its table goes on without one. A block of the node's own key needs the table, and was put in that segment all the same.

## Fix

Such a block begins a new segment.

## Test

`TestAnOwnBlockIsSavedAfterAnyOneFaultInTheSaveOfAnother`.

## Cost

None.

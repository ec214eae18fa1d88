# A replacement named no predecessor while its node deferred that block

**Found by** the tester of the record (a model).

## How it showed

A standby replaced its own rejected block while it still deferred the one before. Other nodes' streams reported a conflict between that block and a hash of zeros.

## Cause

For a number that it does not hold, the node went by headers of that number, and its kept header had moved on.

## Fix

It also takes the predecessor from the block that it replaces.

## Test

`TestAReplacementNamesItsPredecessorThoughTheNodeDefersThat`.

## Cost

None.

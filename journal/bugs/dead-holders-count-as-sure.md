# Dead holders counted as sure to answer

**Found by** the tester of late blocks (a model), in random schedules of the simulator.

## How it showed

In schedule 77300033 at full size, the last shreds of a block were asked of one dead peer after another, for 10 to 19 s.

## Cause

A holder that had once delivered was taken at its word until the block got stuck, and any shred from anybody renewed that.

## Fix

A peer that has not been heard since it failed gets the least odds, so others are asked as well. The finder wrote this fix.

## Test

`TestAHolderThatIsSilentSinceItFailedIsNotCountedOnWhileOthersDeliver`. The schedule passed with this fix alone, but failed again for [another cause](near-dead-holders-go-first.md).

## Cost

None.

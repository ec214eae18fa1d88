# A resend in a cut was lost if all peers had been away, or the node's clock was behind

**Found by** the author of [the earlier fix](resend-in-a-cut-is-lost.md), a model, who left both open.

## How it showed

A transaction fails in its block, and is sent again in the first 4 s of a cut. A peer that had been down or cut off too took it for a repeat. A node whose wall clock was behind by more than the cut dropped it by itself.

## Cause

The peer knew only when it had learned of the block itself. The node told a late block by its wall clock.

## Fix

A validator's precommits carry its clock. Its time in the last commit that came in time, less its time in the block's, says how long before or after that commit it signed that block, whatever its clock's offset.
The peer takes the median of those spans back from when it had that commit, less 100 ppm. That is never too early, unless most validators' clocks have jumped, and a transaction that left later is a new submission.
So no round trip before each offer is needed.

A block is also late if its precommits are 2 s older than the validators' time, as the most prompt commit and the monotonic clock give it.

## Test

`APeerThatNeverKnewTheHeightTakesWhatLeftAfterItsFailure` failed before, and is no longer marked. `CommitsDateAMissedBlockWhateverTheValidatorsClocksSay` and `TheBlocksOfACutAreLateThoughTheWallClockIsBehind` test the new clock alone.

## Cost

A stale copy makes the node read its block's commit, once in each height.

## What is left

A peer that was down, and has yet to get a commit in time, dates the block too late and drops the resend as before: `APeerThatCatchesUpAfterAStartDatesAMissedBlock`.
The saved times of heights are on the wall clock, so a step forward while a node is down lets repeats through: `APeerWhoseClockSteppedForwardWhileItWasDownRepeatsNothing`.
Deleting those times would end that, and was not done, since more resends would be lost to the first case. [A later fix](start-misdates-its-blocks.md) has ended both.

# A repaired block raised `duplicate_key`, and counted as late

**Found by** the testers of the core and of the operator's tools (models).

## How it showed

A producer fetched its own damaged block again, and then said for ten minutes that another node signs with its key. Any node timed a repair from the original publish.

## Cause

Every saved block that was published in this run was timed, and the note of [twin-behind-sentries](twin-behind-sentries.md) goes by those timings.

## Fix

A block whose number the node has held in this run is not timed again, unless it is a rival.

## Test

`TestABlockThatIsRepairedIsNotTimedAgain`.

## Cost

None.

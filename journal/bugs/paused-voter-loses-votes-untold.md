# A paused voter's last votes were lost in silence

**Found by** an independent tester (a model), on real nodes.

## How it showed

A voter was paused for over 8 s while the network cast 1,000 votes a second. 6 to 14 accepted votes reached nobody, and no stream on another node was told.

## Cause

Under load an own vote waits in the intake for part of a tick. One that was over 8 s old at its turn was taken for a step of the clock and dropped, before it had entered the window or the census.

## Fix

It enters the window while it is under 19 s old, and spreads by recovery like any vote that did not get out. An older one enters the census, and its period is recalled, so all peers count it. The voter's own streams of its group are told too.

## Test

`TestPausedVoter_VotesSpreadOrAreReported` failed without the fix.

## Cost

None.

# After clocks stepped, readers were told of missed votes that they had had

**Found by** a tester (a model), on real processes whose clocks it shifted.

## How it showed

Steps of 3 to 55 s gave each reader `missed` for 24 to 90 votes, though it had every vote.

## Cause

A slot's count of the votes that came is closed after 8 s, but nodes keep the votes for 20 s. A clock that is set back opened the slot again with a count of zero, and peers' tallies still showed its earlier votes.
Slots that a further step left in the future were counted once the clock reached them, which is how a step forward showed it.

## Fix

A node remembers how many votes it has settled in each of its last closed slots, and counts only what a tally shows beyond those.
Where peers have forgotten the earlier votes, that hides as many new losses from the slot. The comparison of periods finds them a few seconds later.

Comparing no slot that has been passed before was not built. After a clock that was an hour ahead, it would delay every count for an hour.

## Test

`TestStepsOfAllClocksTellNoReaderOfVotesThatItHasHad` failed without the fix, by up to 234 votes. `TestVotesThatAreLostAroundAStepOfAllClocksAreCountedOnce` holds the other side. In the tester's case of eight steps no reader gets `missed`.

## What is left

A node that starts around a step back passes through a time in which its peers had votes before its start. Their counts of a period do not name the lap, so it counts those as missed, though its last run may have delivered them.
That needs counts by lap on the wire, and was not tried. The count is now [marked as an estimate](../votes-reports.md).

## Cost

4 KB of memory, and two looks at an array when a slot closes. Nothing is added for each vote.

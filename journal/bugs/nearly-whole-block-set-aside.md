# A late block was set aside when it was nearly whole

**Found by** the random schedules of the simulator.

## How it showed

In 99300897 at full size, on a link that had fallen to 2 Mbit/s, blocks stood at 91 to 99% for over 5 s.

## Cause

A block that is 10 s old makes way for a younger one that could be on time, however little it lacks.

## Fix

One that lacks at most a sixth is finished first.

## Test

`TestALateBlockThatIsNearlyWholeIsFinishedBeforeAYoungerOne`.

## Other options, and wrong guesses

The schedule is still late in about half of its reruns with other random streams: for 7 s after the fall the node asks for five times what the link carries. I tried to forget the old rates after a rest of 2 s. That gained little there, and made 99300774 three seconds later, so I dropped it.

## Cost

A younger block may wait for a sixth of each late one.

# A start ended ready as its only producer was unlisted

**Found by** the random schedule 211009657f.

## How it showed

A node was ready 51 ms after the change of its list, without blocks that its peer had long held.

## Cause and fix

A start spares an unlisted producer, and then judged whether it was behind by answers from before the change. It now waits for a later answer, for up to 3 s, as a running node does.

## Test

`TestAStartThatEndsAsItsProducerIsUnlistedIsNotReadyWhileBehind` replays the schedule, which failed before. A directed test with deferred blocks did not show the fault, so why those old answers showed no lag is not fully traced.

## The rest of the cause

A change of timing made the schedule fail again. The peer had holes in its history, so its head did not show how long it had held the blocks. The node then went by the time since the key was unlisted, and was ready for 7 s.
It now goes by when it first awaited them.

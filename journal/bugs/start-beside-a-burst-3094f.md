# Schedule 3094f passes or fails by timing (open)

**Found by** random schedules. A developer (a model) traced it at `d1ae827d`, by the logs and the record.

## How it showed

Two nodes were ready 15.6 s after their start, where 15 s are allowed. The eight that started with them took 14.6 s.

## Cause

It is that of [72000301f](late-for-want-of-capacity.md). From 38.9 s a producer signs 22 blocks in 8 s, which spread at about one a second. Ten nodes start at 41.4 s.
They get blocks 6 and 7, from just before that, only at about 54 s, after nine later ones. Until then that key's claim stays open, and they then still await two more.
Eight are ready with block 18, at 55.9 s, and two with block 19. So one block of the burst decides the result.

## Fix and test

No further fix was tried. Later changes to the links moved it again, and a node is ready 0.7 s late. It had to pass at `f7e2ce67`, and was then expected to fail. It is [in time again](../starved-sole-holder.md) with its cause unchanged, so it is among the `closeCalls`.

# Each sibling took a sync of its own

**Found by** the random schedule 9112t. The release before fails it too, without trusted nodes, as 9112.

## How it showed

All disks lost their open segment, the producer replaced the lost blocks, and nine nodes restarted on old disks. Four were ready up to 0.7 s late.
Node 0 had all bodies 2 s after its start, and its last 31 reached the index 8.4 s later. A sync took 289 ms.

## Cause

`mayJoin` ends a run of saves at every block whose number has another version, since the bound on versions is judged by the index. So a branch costs one sync for each block.
Another node took 4.1 s for 14. The open schedule 25000170s has this cause too.

## The fix

A run can change that judgement in two ways only: by a version of the same number, or by a successor that lets a block past the bound.
So a sibling that the index accepts already can join. With that, 9112, 9112t and 25000170s keep every promise.

It moves the timing of every schedule in which a node saves several siblings at once. With it, CI's 1,800 small schedules passed, and so did its 356 of the other kinds. `-long` was not run to its end.
One of CI's 500 delivery schedules then showed [a false gap](false-gap-of-a-sibling-that-was-read.md), which was fixed first.

## Test

`SiblingsShareTheSyncsOfASlowDisk` replays 9112t and 25000170s.

# The checker took a vote for older than the time that it carried

**Found by** 7,500 fresh schedules at `0f7feb3c`, in 181200669v, as `vote_stale`.

## How it showed

A node started at 62.412230442 s, and delivered a vote that was cast at 62.412227698 s.

## Cause

The checker was wrong. Its rule is about the time that a vote carries, which it took to be at most that of the cast.
Since votes have [laps](../../docs/protocol/votes.md#generations), a voter rounds that time up by as much as 7 µs, here to 62.412232 s.
The promise holds either way: a signature takes 15 µs in the simulator, so the vote was also signed after the start. No earlier run of the node can have delivered it.

## Fix

The checker adds the 7 µs. Two cases of `TestVotes` pin the edge: a cast 7 µs before a start passes, and one a nanosecond earlier is `vote_stale`. The first fails without the change.

## Failed attempt

The node was made to count the first 7 µs of its run as before its start. It then withheld a vote that was cast at the very instant of the start, which failed two tests.
That vote carries the same time as one from 7 µs earlier, so no receiver can tell them apart.

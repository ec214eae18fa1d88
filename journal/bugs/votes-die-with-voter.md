# Votes that died with their voter were in no counter

What remained is now a stated limit, with other tests: see [votes-limits](../votes-limits.md).

**Found by** a review of the journal (a model).

## How it showed

A voter's link failed, it accepted votes for half a second, and it was killed. No node ever counted them.

## Cause

Only the voter's memory knew of them.

## Fix

The node keeps the number of votes that it owes in `votes.owed`. A cast returns once the file covers it, and the number falls every 100 ms as votes get out. A sentry includes its validators' votes. The next start counts them as `vote_not_spread`, which gives the note `votes_unspread`.

## Test

`TestVotesThatDieWithTheirVoterAreCounted` in the core, whose harness now carries that number across a restart, and `TestTheNextRunCountsTheVotesThatNeverGotOut` for the file. On six real nodes, a voter that was cut off and killed 1 s later lost 288 votes. 87fee5a counted none, and the fix counts 384.

## Other options, and wrong guesses

The file is not synced, so a power loss can leave an older number. A sync for each cast would make votes as slow as the disk, and stop them when it hangs. No fix is possible for a voter that never returns or loses its disk: nothing else has heard of those votes. `TestVotesThatDieWithTheirVotersRecordAreCounted` is expected to fail for these cases.

## Cost

A cast that raises the number waits for one unsynced write, for 20 ms at most. A sentry wakes ten times a second. After a kill the count also takes in votes that had got out unseen.

## Why no count is possible

See [the argument](../votes-limits.md#a-voter-dies-with-its-votes): no survivor can tell such a run from one in which nothing was cast.

# A node that restarted in a storm missed votes of its window, and did not count them

**Found by** a review of the journal (a model), as lost-10.

## How it showed

A node on 15 Mbit/s that restarted under 5,000 votes a second missed over half of the votes of the 2 s before its start. No counter showed it.

## Cause

It fetched the oldest slots first, more slowly than they expired, and so got a part of each. It also counted no loss in a slot from before its start.

With the link's queue in the test, there was a third cause. Each peer sent its answer at 70% of the downlink, beside a push that took 61%, and several peers answered at once.

## Fix

Slots from over 2 s before the start come last, unless the downlink has time for them and all newer ones. A node that starts may use all that the push leaves of its downlink. Answers are paced at that room, and a want waits for the earlier ones. What is still missing is counted as `drop_vote_before_start`.

## Test

`TestANodeThatRestartsInAStormOnFifteenMbitGetsItsWindow`, now with a 64 KB queue on the link and the whole 2 s. `TestANodeCountsWhatItCannotFetchOfTheWindowBeforeItsStart`. On six real nodes with a shaped link, the restarted one lacked 61 and 64% of those 2 s before the fix, and none after it, in two runs each.

## Other options, and wrong guesses

The first plan treated all slots alike, and dropped whichever did not fit. The estimate of the room varies, so it spent time on old slots and then dropped newer ones: up to 22% were missing. The node's own measure of the push is too low in its first second, so it goes by the peer's tally.

Counting these votes as `drop_vote_never_came` would give the note `votes_missed` after ordinary starts.

## Cost

For 5 s after a start, votes can take more of the downlink from blocks. On 15 Mbit/s the node gets fewer of the votes from 2 to 5 s before its start: 8% where it got 40%. `drop_vote_before_start` includes votes that the node's last run delivered: it cannot know which.

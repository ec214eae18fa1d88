# Votes that waited for the processor in an owed slot were in no counter

**Found by** the lab's storms.

## How it showed

In storms on full machines, nodes that were killed while seconds behind lacked votes that no counter showed after 8 s. `977975b4` had counted them.

## Cause

A queued vote is counted as dropped at 8 s, unless its slot is owed: a vote that is fetched so late has been counted already. That test also spared the votes that the push had brought in time.
In `977975b4` slots were owed only at a start, on jammed links and under a long lag. Since `dfdd41a6` any counted loss makes its slots owed, so a node that is behind spared most of its queue.

In the votes' test world, a node that verifies 512 of 900 votes a second had 9,609 uncounted votes after 40 s with a lag of 0.7 s, and about 700 with none.

## Fix

Only fetched votes are spared. The uncounted ones are then at most the batch that a worker has.

## Test

`TestCounters_VotesThatWaitInOwedSlotsAreCountedInTime` failed without the fix.

`TestANodeThatIsSecondsBehindCountsWhatItLacksInTime` shows another cause and is still marked. That node runs once in 6 s, and can count nothing between its turns.

## Cost

`drop_vote_no_time` and `votes_regained` both rise more on such a node.

## In the simulated storm

`vote-storm` with `--per-machine=20 --slowdown=1.55 drain=20s`, seed 1:

| nodes | blocks' p95 in s, `dfdd41a6` and now | votes delivered, `dfdd41a6` and now |
| --- | --- | --- |
| 80 | 0.93, 0.94 | 99.62%, 99.71% |
| 160 | 1.17, 1.19 | 98.96%, 99.07% |
| 500 | not run again, 1.73 | not run again, 96.36% |

At 500 nodes no vote is uncounted now. But the figures on record for `dfdd41a6` at that size are better: 1.15 s, and 1.7% lost. That difference has not been traced, and needs both builds on one seed.

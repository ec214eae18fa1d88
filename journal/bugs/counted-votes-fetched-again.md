# A node that was over 8 s behind fetched the votes in its own queue

**Found by** a model, which compared the counters of one simulated storm on `dfdd41a6` and on the code after [votes were counted in time](owed-votes-counted-late.md).

## How it showed

`vote-storm` with 160 nodes and `--per-machine=20 --slowdown=1.55 drain=20s`: 1.55 million votes were served and 2.12 million came twice, against 0.91 and 1.36 million.

## Cause

One function listed the waiting votes for the count of losses and for recovery. It left out those that were counted as dropped, as the count needs.
So recovery took them for missing. `dfdd41a6` had hidden that, since it did not count the waiting votes of an owed slot.

## Fix

Recovery is told of every vote that waits.

## Test

`TestBacklog_VotesThatWaitAreNotFetchedOnceTheyAreCounted` failed without the fix: 444 of 631 counted votes were fetched.

## Cost

A tally is compared with more waiting votes, as in `dfdd41a6`.

## In the simulated storm

500 nodes, with the same flags and seed 1, one run each. The last two rows have [the measured push time](../storm-push-time.md), [the backlog's memory](backlog-memory-kept.md) and other changes too.

| | blocks' p95, s | votes delivered | KB of heap a node |
| --- | --- | --- | --- |
| `dfdd41a6`, on record | | 97.5% | 5,862 |
| before the fix, on record | 1.73 | 96.3% | 6,567 |
| with jobs of up to 0.5 s | 1.89 | 97.6% | 3,769 |
| `ae93e188` | 1.51 | 97.4% | 3,580 |

These machines cannot carry that storm, so every row breaks promise 5.

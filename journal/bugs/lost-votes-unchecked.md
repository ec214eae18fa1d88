# No rule held lost votes to their counters

**Found by** a review of the checker (a model), as lost-14.

## How it showed

A run could lose votes that no counter showed, and pass.

## Cause

The checker reported `votes.uncounted` and judged nothing by it.

## Fix

The rule `vote_uncounted` holds for every run. It leaves out the votes of the last 10 s, since a count can take 8 s.

The rule then found that starved nodes counted too few of their losses, in most of 16 seeds. A vote that spread in the last second of its window was in no tally that they saw. Tallies now go on for 3 s past the window, and none of 40 seeds breaks the rule.

## Test

`TestAVoteThatPeersGotAtTheEndOfItsWindowIsCountedWhereItNeverCame`, and two stories in `internal/lab/check/traffic_test.go`. None of 340 random schedules with votes broke the rule.

## Other options, and wrong guesses

The counters name no votes, so the rule compares sums. A drop of a copy can hide a loss. A vote that only a few nodes ever get can still go uncounted.

## Cost

A tally has up to 23 slots more, about 130 bytes.

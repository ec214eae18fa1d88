# No rule held lost votes to their counters

**Found by** a review of the checker (a model), as lost-14.

## How it showed

A run could lose votes that no counter showed, and pass.

## Cause

The checker reported `votes.uncounted` and judged nothing by it.

## Fix

The rule `vote_uncounted` holds for every run. It leaves out the votes of the last 10 s, since a count can take 8 s.

## Test

Two stories in `internal/lab/check/traffic_test.go`. None of 340 random schedules with votes broke the rule.

## Other options, and wrong guesses

The counters name no votes, so the rule compares sums. A drop of a copy can hide a loss.

## Cost

None.

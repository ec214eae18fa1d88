# Deferred votes were dropped long before they expired

**Found by** an independent tester (a model), on real nodes.

## How it showed

With its judge away for 3 s at 5,000 votes a second, a node lost about 3,000 of 50,000.

## Cause

Only 12,288 votes could be deferred.

## Fix

That bound is gone. A deferred vote is in the window, which has its own. Beyond 12,288 they take turns, so the judge is asked no more often than before.

## Test

`TestAJudgeThatIsAwayForLessThanTheWindowLosesNoVoteOfAStorm` failed without the fix.

## Cost

A queue entry for each deferred vote.

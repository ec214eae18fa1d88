# A replayed window held votes over 20 s old

**Found by** an independent tester (a model), on real nodes.

## How it showed

A stream with `window=true` that opened 4 s after its node's pause of 18 s got votes that were 22 s old.

## Cause

The window went by the time of arrival, so its 5 s were added to the 20 s of recovery.

## Fix

Such votes are left out, and reported as `max_age`. Leaving them out in silence would lose them for an application that restarts.

## Test

`TestWindow_VotesOverTheGreatestAgeAreReportedInstead`.

## Cost

A reader that restarts just then loses those votes, and is told.

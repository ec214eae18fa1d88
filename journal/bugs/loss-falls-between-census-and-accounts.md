# A change of groups hid a loss, or doubled its count

**Found by** an independent tester (a model), on real nodes.

## How it showed

A reader went from one group to all just after a pause, and was not told of 24 to 82 lost votes. In Go, `SetGroups` from all to one group turned 10 deferred votes into an exact count of 20.

## Cause

The census reported to streams of all votes, and the accounts to streams of groups. The census began when the node took all votes, and a new stream of all took nothing from the accounts. A deferred vote was reported once for each kind, and a stream that had changed was of both.

## Fix

Each stream has one account. It takes a loss from either source if it has read those groups since, or is of the window and began after the loss. Its count for a period is the greater of the two sources'. A vote that the node has seen is reported once, with its group.

The reverse change had the same hole while a third stream read all votes, and estimates were doubled like the exact count.
The census also reported the late pushes of a pause from before it began, which the node then fetched.

## Test

`TestMissed_AChangeOfGroupsHidesNoLossAndDoublesNone` and `TestDeferred_AVoteIsReportedOnce`. `TestAccounts_TheCensusCountsNoDropFromBeforeItBegan` failed without the last part.

## Cost

A stream remembers its counts for up to 2,048 periods with losses.

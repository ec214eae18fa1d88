# A node was unready for a moment as a corrupt holder recovered

**Found by** schedule 2034, which had passed until other fixes moved its timing.

## How it showed

The only holder of some old siblings corrupted them for 22 s. Within 0.4 s of its recovery the others were fetching them, and two were unready for 0.1 s.

## Cause

A head does not say since when a version is held. So a node takes the last time at which the peer had no more than itself, and it noted that only when a claim began.
Three peers knew of later headers, so their claims lasted through the whole wait. Two of them then got a sibling first and offered it. They counted as having held it for 9 s and more,
though their heads had shown no fork under a second before.

## Fix

Each head that shows one unbroken chain, all of which the node holds too, renews that time.

## Test

`TestPeersThatHaveJustFetchedAnOldSiblingMakeNoNodeUnready` failed before. It also demands that the node is behind once they have long held the sibling. `TestSchedulesInWhichANodeWasOnceUnreadyTooSoon` holds 2034 to every rule again.

## Wrong guess, and cost

We first blamed the [rule for long-missed blocks](unready-for-a-block-that-comes-in-time.md), which does not apply to siblings. The fix costs one comparison for each head of a peer that is not further on.

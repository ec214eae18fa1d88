# An old cursor at a checkpoint repeated the whole history

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

A cursor of `92772d5` resumed on a node that began at it. The key had never forked, but the reader got a conflict and a `possible` sibling for each earlier block.

## Cause

The first event ends a cursor's trail of 24 hashes, and a trail that no headers have borne out counts as a fork. Such a node has none of those headers.

## Fix

The stream has those blocks fetched before its first event of that key, or found gone. Keeping the claim unchecked would have hidden a real crossing.

## Test

`TestAnOldPlaceAtACheckpointHasItsTrailFetched` and `TestAnOldPlaceGoesOnIfItsTrailIsGone`, which failed before. The unchecked cursor of `TestAnOldPlaceThatShowsItsCrossingGetsTheBlocksBesideALostBranch` now comes from a node that has found the trail gone.

## Cost

Such a reader waits once for up to 24 blocks, or for the search that finds them gone.

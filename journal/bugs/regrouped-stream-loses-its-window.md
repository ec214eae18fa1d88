# A stream that took up a group again lacked its window

**Found by** an independent tester (a model), on real nodes.

## How it showed

A Go stream added a group, dropped it unread, and added it again. It got none of that group's 20 votes, and no report.

## Cause

Votes counted as had if the stream had once read their group, though it had thrown them out of its replay.

## Fix

A stream of the window keeps, for each group, the number of the last vote that it took.

## Test

`TestSetGroups_AGroupThatWasDroppedUnreadKeepsItsWindow`.

## Cost

2 KB for each stream of the window, and 24 bytes for each vote of a window that it has yet to read.

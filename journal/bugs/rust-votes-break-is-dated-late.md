# The Rust client lost votes in silence across a restart

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

The reader's node restarted 42 s into a partition. 63 acknowledged votes of the other side neither came nor lay in any `Missed`.

## Cause

The client dated a break from 25 s before its last vote. A node reports a partition's losses only once the other side answers, and the next run does not make the reports that the last one owed.

## Fix

The break covers the whole time of the connection that broke. The node could instead tell up to when its reports are complete, but that is a new event, which the release's nodes would not send.

## Test

`a_break_in_the_votes_covers_the_whole_connection`, which failed before. The acceptance script passes: 0 of 397 are silent.

## Cost

After a connection of a week, the report names a week. Its count is unknown, as before.

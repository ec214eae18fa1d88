# A false conflict, and a vote from before a start (open)

**Found by** 7,500 fresh schedules at `0f7feb3c`. Neither is traced, and no fix was tried.

In 181000294 a node told of a conflict over a number of which no two blocks had been saved. Its producer had restarted on an old disk.
In 181200669v a node delivered a vote that the checker dates before its start. Both times are 62.412 s.

**Test.** `TestNoScheduleGivesAFalseConflictOrAVoteFromBeforeAStart` is expected to fail.

# Many long absences of a node gave its readers a needless conflict

**Found by** the developer of [loose ends](../expired-forks.md), a model.

## How it showed

Each absence that outlasts the retention leaves a loose end. Beyond 16 they merged into a range, and a reader with an anchor in it got a `conflict`, though the key never forked.

## Cause

The range has no hashes to compare with, and to say nothing could hide a true fork.

## Fix

A position at or above the node's base can have anchors at only 18 of the numbers below it. Loose ends at those stay out of the range, so such a reader's anchors are never compared with it.

## Test

`TestManyLongAbsencesOfANodeGiveNoConflictOfAKeyThatNeverForked`. `TestNoNumberOfLaterLooseEndsHidesOne` still finds the true fork.

## Cost

Up to 18 more headers for a producer in the heads file. A range that an earlier release stored counts as before.

## Why the rest is beyond a fix

A reader below the base can still get that conflict. It has been away beyond the retention, and may stand at any number.
To answer each such reader rightly, a node needs some bits of every loose end, and a key that leaves holes can make any number of those. With bounded room, two histories that differ in one end leave the same state.
The reader at that end must be told in one of them, so it is in both. `TestAReaderFromAmongANodesOldestAbsencesGetsNoConflict` is expected to fail.

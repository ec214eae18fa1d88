# Posts that waited shut out blocks

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

With a topic's only subscriber down, 80 waiting batches held the memory for uploads. A publish got 429 after 6 s in an idle network.

## Cause

A post keeps its body for all of its `wait`, and blocks had no room of their own.

## Fix

Posts hold at most a third of that memory while they wait, which leaves room for the largest block.

## Test

`TestPostsThatWaitLeaveMemoryForABlock`, which failed before.

## Cost

Further posts get 429 at once, also on other topics.

## A lead

Read, not run: requests to peers hold their bodies while they wait too.

# Posts that waited shut out blocks

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

With a topic's only subscriber down, 80 waiting batches held the memory for uploads. A publish got 429 after 6 s in an idle network. Another tester showed the same with 400 requests to a frozen peer.

## Cause

A post keeps its body for all of its `wait`, and blocks had no room of their own.

## Fix

Posts and requests to peers hold at most a third of that memory while they wait, which leaves room for the largest block.

## Test

`TestRequestsThatWaitForPeersLeaveMemoryForABlock`, which failed before.

## Cost

Further posts and requests get 429 at once, also for other topics and peers.

# Accepted subscriptions stopped the next start

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

A node left a topic of its settings, accepted 256 others, and then exited at each start.

## Cause

`Set.Add` counted the topics that were open, and a start needs room for the given and the saved ones.

## Fix

It counts what the next start will subscribe to.

## Test

`TestAcceptedTopicsLeaveRoomForTheGivenOnes`, which failed before.

## Cost

A topic of the settings keeps its place after it is left.

# A node with a fast clock had the topic's transactions committed again

**Found by** an independent tester (a model), on real processes.

## How it showed

A full node whose wall clock was 150 s ahead restarted. Ten failed transactions, each posted once, were then in two blocks.

## Cause

The index, and the wait before a node subscribes, compared the blocks' times with the node's wall clock. All blocks looked older than the topic's two minutes.

## Fix

Both use the validators' time: the median in the last commit, and what the monotonic clock has counted since. Counting from the top block's own time was not built, since that stands still on a chain without empty blocks.

## Test

`TheTopicRepeatsNothingAtANodeWhoseClockIsAhead` failed without the fix.

## Cost

Each block's commit is read once more. A node that restarts on an idle chain counts from its start, so for two minutes it rejects a new post of a transaction that failed in the last blocks.

# Nodes that had missed a long history never took its next block

**Found by** the tester of the operator's tools (a model).

## How it showed

A key with a million blocks left the list, four nodes joined, and it was listed again. The newcomers never got its confirmed blocks, stayed ready, and showed nothing. A partition that outlasted retention did the same. So did a network of three whose two relays came back empty.

## Cause

Two rules waited for each other. The newcomers outvoted the peers' base, as nodes that had never seen the block, until they held a later one. And they refused every later one as too far above their own head.

## Fix

The bound on numbers also counts from the highest base that a chosen peer has reported.

## Test

`TestNodesThatMissedALongHistoryTakeItsNextBlock`.

## Cost

A producer with an accomplice among a node's contacts can make its own history jump further there. It could already jump by 720,000.

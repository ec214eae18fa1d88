# After a restart on an idle chain, a post was dropped as a repeat

**Found by** a tester (a model), on real nodes, while it tried to break a fix. No release has it.

## How it showed

A transaction failed, the chain was idle for 135 s, and the validators restarted. The same transaction was posted again, and never committed.

## Cause

Blocks are dated by the validators' time, which a start took from its stored commit as if that had just come.

## Fix

A start dates that commit by its record of heights.

## Test

`TestARestartOnAnIdleChainMakesNoOldBlockRecent`, which failed before.

## Cost

A wall clock that steps forward while the node is down makes blocks look older, as it did in `dfdd41a6`.

# After a limit was lowered, a restored node blamed an honest producer for good

**Found by** the tester of the operator's tools (a model).

## How it showed

A restored node had the note `producer_over_rate` for as long as the producer published at its new limit.

## Cause

The backlog was charged until the live burst was spent too, and only the rest was free. A producer at its limit never pays that back.

## Fix

A block of the backlog is free as soon as it would use any of the burst.

## Test

`TestABacklogFromBeforeALowerLimitLeavesTheBurstToLiveBlocks`.

## Cost

None.

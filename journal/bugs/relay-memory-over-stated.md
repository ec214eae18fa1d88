# A relay of a producer at its rate limit went over the stated memory

**Found by** the tester of the fix to the API's memory (a model).

## How it showed

A peer published 1.5 MB blocks at its rate limit, while the node's API was near its limits. The node took 576 to 647 MiB, where 512 MB are stated. Before [that fix](api-memory-all-kinds.md) it took 748.

## Cause

Shreds stay for 2.5 s after a block is whole, up to 200 MiB. The fix lets only the producer drop its own sooner.

## Fix

A relay [frees the shreds and keeps the rest](../flight-memory.md). The bug stayed open for a while on the wrong guess that it would then have to encode the block again.

## Test

`TestABusyRelayKeepsOnlyTheShredsThatAreStillNeeded` shows the cause, and does not measure a process.

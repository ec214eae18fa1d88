# Open: a relay of a producer at its rate limit goes over the stated memory

**Found by** the tester of the fix to the API's memory (a model).

## How it showed

A peer published 1.5 MB blocks at its rate limit, while the node's API was near its limits. The node took 576 to 647 MiB, where 512 MB are stated. Before [that fix](api-memory-all-kinds.md) it took 748.

## Cause

Shreds stay for 2.5 s after a block is whole, up to 200 MiB. The fix lets only the producer drop its own sooner.

## Fix

None. A relay may yet be handed another stripe of the block. Dropping the flight also drops what it has spent of its bound, so a fix would have to keep that and encode the block again. There was no time left to build and test it.

## Test

`TestABusyRelayKeepsOnlyTheShredsThatAreStillNeeded` is expected to fail. It shows the cause, and does not measure a process.

## Cost

None.

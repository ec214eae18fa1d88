# A consumer's node never sought blocks again once their holder returned

**Found by** a tester (a model), by reading. It was reproduced among simulated nodes.

## How it showed

A consumer was owed blocks below its node's base, and their only holder was down during the one search. The holder returned, but the node did not fetch them until a stream was opened. By then the holder could have pruned them.

## Cause

The store remembers for a whole run which blocks nobody had, so that it keeps no room for them. The consumers' lease passed over the same ranges.

## Fix

Each such range has the time of its last search. The lease passes over it for a third of the grace, which is ten minutes. No room is kept for it, as before.

## Test

`TestConsumer_GetsBlocksOnceTheirHolderReturns` failed before.

## Cost

While a consumer has not accepted a gap, its node searches once in ten minutes for each such range.

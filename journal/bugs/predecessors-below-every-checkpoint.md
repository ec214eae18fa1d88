# Predecessors below every checkpoint delay a confirmation

**Found by** a fixer of confirmations (a model).

## How it showed

A producer and its replicas all began at an unconfirmed checkpoint. With 1,200 small blocks before it, the first confirmation took 105 s.

## Cause

Replicas seek those blocks by hash, one round trip after another.

## Fix

For each block that the search has had to fetch, a replica takes back eight more in bulk. [To fetch all at once](../pending-predecessors.md) would fetch a whole window where none is needed.

## Test

`TestManyPredecessorsBelowEveryCheckpointDelayNoConfirmation` failed before. Its 200 predecessors now take under 10 s.

## Cost

A replica at a checkpoint may fetch nine times what its search needed, if others confirm first.

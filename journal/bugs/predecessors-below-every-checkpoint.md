# Predecessors below every checkpoint delay a confirmation

**Found by** a fixer of confirmations (a model).

## How it showed

A producer and its replicas all began at an unconfirmed checkpoint. With 1,200 small blocks before it, the first confirmation took 105 s.

## Cause

Replicas seek those blocks by hash, one round trip after another.

## Fix

None. It is open, and no fix was built. [To fetch them in bulk](../pending-predecessors.md) would fetch a whole window where none is needed.

## Test

`TestManyPredecessorsBelowEveryCheckpointDelayNoConfirmation` is expected to fail.

## Cost

That publish stays pending meanwhile. Nothing is lost.

# A sentry named its validator's address

**Found by** a tester, a model, on real processes.

## How it showed

The sentry had that address among its bootstrap nodes, and the validator died within 5 s of a session's start. Another node then dialed it.

## Cause

A node that dies before it can say whether it is reachable is noted as lost, and lost addresses are named to a roll call.

## Fix

A private peer is never noted as lost.

## Test

`TestASentryNamesNoValidatorThatDiedEarlyInItsSession`, which failed before. The tester's case passes.

## Cost

None.

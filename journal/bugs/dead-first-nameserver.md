# A dead first name server kept a node from joining

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

It had `no_peers` after 90 s.

## Cause

Each round of lookups had 2 s, and the resolver gives each server 5 s.

## Fix

Only the round at the start has 2 s. The others have 30 s.

## Test

`TestDeadNameServersDelayNoStartAndStopNoLaterRound`, which failed before. The tester's case passes.

## Cost

A dead name holds up the others of a later round for as long.

# A dead first RPC server hung a start

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

State sync never began, though two of three servers were up.

## Cause

Only the first was dialed.

## Fix

The servers are dialed in turn, and the one that answers goes first.

## Test

`TestANewNodeJoinsByStateSyncThoughItsFirstServerIsDown`, which failed before. The tester's case passes.

## Cost

None.

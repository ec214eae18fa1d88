# Start ignored its context before the genesis time

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

A program that caught SIGTERM hung.

## Cause

CometBFT's `Start` sleeps until then.

## Fix

The connector waits first, under the context.

## Test

`TestTheWaitForTheGenesisTimeEndsWithTheContext`, which failed before. The tester's case passes.

## Cost

None.

# Begin kept its caller's spans

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

Clearing `Known` after `Begin` made `Seal` fail.

## Cause

The slice was not copied.

## Fix

It is.

## Test

`TestBeginKeepsItsOwnCopyOfTheSpans`, which failed before.

## Cost

None.

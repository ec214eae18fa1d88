# The pool took twice its memory

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

With `--pool-mb 192` a node's peak was about 380 MiB.

## Cause

The collector lets garbage grow as large as all that is in use.

## Fix

The daemon lowers the collector's target, so that the pool counts for an eighth. The peak is now 234 MiB.

## Test

`TestAPoolDoesNotDrawItsOwnSizeInGarbage`, which failed before. The tester's case passes.

## Cost

The collector runs nearly as often as without a pool, and marks the pool each time. That CPU was not measured. `GOMEMLIMIT` turns it off.

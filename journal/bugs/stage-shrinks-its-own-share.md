# A wide block counted against its own share

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

A follower refused a block that fitted its producer's share, and fetched 128 MiB for it. The producer got a false 507.

## Cause

The capacity was the segments and the free space, and what a stage had written was in neither.

## Fix

It counts those bytes too, since a stage gives way to any save.

## Test

`TestAStageTakesNothingFromItsProducersShare`, which failed before.

## Cost

None.

# Free space was 256 times too large on virtiofs

**Found by** a model that tried a public bug report of another system here.

## How it showed

With statfs altered to answer as virtiofs does, one of two producers took 47 of 48 MiB, and the other's block could not be saved.

## Cause

Free blocks were multiplied by `Bsize`. On Linux their unit is `Frsize`.

## Fix

`Frsize` is used on Linux, unless it is zero.

## Test

`TestFreeSpaceIsCountedInFragments`. No real virtiofs was run.

## Cost

None.

# A late flush took corked packets

**Found by** the fixer of streams (a model).

## How it showed

Once each connection began with a probe, `TestACorkHoldsPacketsBackButNotThoseOfOtherServices` failed 3 runs of 300 under `-race`. Before that it failed none.

## Cause

A flush that was due before a cork took all that was pending when it ran.

## Fix

It takes only the packets that were released.

## Test

`TestAFlushThatWasDueBeforeACorkTakesNothingFromBehindIt`.

## Cost

None.

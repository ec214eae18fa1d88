# Catch-up kept a recovered downlink from being measured

**Found by** a sweep of random schedules, after other changes had moved its timing.

## How it showed

In schedule `3009f`, a node's downlink went from 3.3 back to 300 Mbit/s. It kept to 3.3 for 10 s more, and two blocks were late.

## Cause

A train waits up to 10 s while catch-up fills the downlink, which the pull tells from answers that wait. The pull went on reporting a full link after the recovery, probably because peers still paced their answers at the fallen rate.

## Fix

The train does not wait once a burst has outrun the estimate by 20 ms.

## Test

`TestATrainDoesNotWaitForCatchUpThatOutrunsTheEstimate` failed without the fix.

## Cost

Under heavy jitter, a slow link may carry a few more trains during catch-up.

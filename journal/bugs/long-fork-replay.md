# A replay along a fork was quadratic

**Found by** an independent tester (a model), on real processes.

## How it showed

Ten readers replayed two branches of 4,000 blocks at 1,000 blocks a second in all, against 40,000 with no fork.

## Cause

Nearly each step drops an anchor of the other branch. The reader then judged all blocks again, in case its mark now told less.

## Fix

It does so only if the held headers do not lead from the next higher anchor to the dropped one. The acceptance script now gets 24,000 a second, on a busy machine.

## Test

`ForkReplayTakesLinearWork`.

## Cost

A few lookups a step. Headers of version 1 name no lineage, so a fork of those is as slow as before.

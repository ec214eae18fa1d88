# A relaunch silenced a new validator

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

After a relaunch at a lower height, a validator with a new disk signed half of the blocks.

## Cause

Labels name no chain, so it deferred the old chain's proposals, and the new ones waited behind them.

## Fix

The folder records the chain's ID and genesis time. A node with blocks refuses another chain, and names the remedy.

## Test

`TestARelaunchNeedsAnEmptyStoreAndDropsItsPositions`, which failed before. The tester's case passes.

## Cost

A relaunch at a higher height, which worked, now needs that step too. One with the same ID and genesis time is not noticed.

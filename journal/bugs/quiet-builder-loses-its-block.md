# A quiet builder lost its streamed block

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

After 22 s of silence the node refused the block as cut short, which the command took as final.

## Cause

Nothing timed the first try before its source had ended.

## Fix

A first try in which no byte moves for 15 s is given up, and the block is sent whole at its end.

## Test

`TestAStreamedBlockThatStandsStillIsSentWhole`, which failed before. The tester's case passes.

## Cost

Such a block loses its head start.

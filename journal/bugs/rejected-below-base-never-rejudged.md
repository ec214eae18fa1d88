# A rejected block below the base was never judged again

**Found by** the tester of sentries and streams (a model).

## How it showed

A node began at a checkpoint, and a stream resumed from before it. The judge rejected a block there for 15 s. The stream then waited for good, and no note said why.

## Cause

Only the block after the held ones counted as one at which a stream waits.

## Fix

So does the one that a stream needs below the base, for judging and for the status.

## Test

`TestAJudgeIsAskedAgainAboutABlockBelowTheBase`.

## Cost

None.

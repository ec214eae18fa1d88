# A restart committed failed transactions again

**Found by** the tester of that fix, a model, on real processes.

## How it showed

380 of 718 posts that had failed in their blocks came again.

## Cause

The [fix for two restarts](two-restarts-commit-posts-again.md) let failed transactions pass, from the topic too. It was never released.

## Fix

Only peers may bring one again. That alone left 20 repeats of 627, so the blocks are read once more after block sync.

## Test

`TestTheTopicBringsNoFailedTransactionBackAfterARestart`, which failed before.

## Cost

None.

# Streamed retries never fitted their key's rate

**Found by** an independent tester (a model).

## How it showed

At 1 MB/s with 6 MB blocks, nothing was published after the first `busy`.

## Cause

Each try's hints took all of the rate that had come free, and were written off when its seal was refused.

## Fix

After a block that does not fit, the key sends no hints until one does. The case now publishes 8 blocks in 60 s, where the rate allows 10.

## Test

`TestStreamedRetriesGetTheirKeysRate`.

## Cost

The block after a refusal has no head start.

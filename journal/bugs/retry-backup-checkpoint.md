# After a restore with a checkpoint, one request made two blocks

**Found by** the tester of the core (a model).

## How it showed

The first try had become a block after the backup and below the checkpoint. The retry got a new number.

## Cause

The fix of [retry-after-checkpoint](retry-after-checkpoint.md) noted unseen blocks only if the whole `answers` file was empty, and only once.

## Fix

The book knows for each key up to which number it has seen every block. Whenever the history begins above that, the blocks between count as unseen for one retention.

## Test

`TestARetryIsRefusedWhenTheBookIsOlderThanTheCheckpoint`.

## Cost

A standby that takes over after over 90 minutes refuses retries of IDs that it has not seen, with `ambiguous`.

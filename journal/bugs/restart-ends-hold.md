# A restart pruned a block that had been confirmed late

**Found by** the fixer of [the first half](confirmed-late-pruned-at-once.md) (a model).

## How it showed

Two blocks were pending for 100 minutes and then confirmed. The node restarted, and the repeat of the first publish got `wrong_seq`. The same happened if it restarted before the confirmation.

## Cause

The extra hour was kept in memory. So was the list of pending blocks, of which a start resumes only the last.

## Fix

Each pruning notes in `heads.log` where the pending blocks begin, and which blocks are held until when. The hour begins at the first pruning that finds the lowest of them confirmed.

## Test

`TestABlockThatWasPendingBeyondRetentionCanBeRepeatedAfterARestart`, `TestABlockThatWasPendingAcrossARestartAndBeyondRetentionCanBeRepeated`.

## Other options, and wrong guesses

Storing the confirmed number instead would make a standby's first block hold all of the primary's for an hour. A block is noted as pending within 35 s. If the node stops before that, and is then cut off beyond retention, only its last block gets the hour.

## Cost

One sync at a pruning when a block has been pending for 5 s, and one when that ends.

# An old backup whose consumer was one block behind repeated all of its blocks

**Found by** an independent tester, a model, on real processes.

## How it showed

After yesterday's backup was restored, a reader that was up to date got all 100 of its blocks again, marked.

## Cause

The [earlier fix](old-backup-repeats-history.md) hid the backup's blocks only if no consumer needed any.

## Fix

The store notes the first number that a consumer needed, and hides those below it.

## Test

`TestAnOldBackupRepeatsOnlyWhatItsConsumerKeeps`.

## Other options, and wrong guesses

The blocks that the consumer keeps still come once, marked, so the tester's script still counts one repeat. The node cannot tell that reader from one on another branch, to which a consumer owes them.

## Cost

None.

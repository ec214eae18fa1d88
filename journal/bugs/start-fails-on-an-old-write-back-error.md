# A start failed on the write-back error of the last run

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

A thin volume was full for a moment while a wide block arrived, and the node was killed. The next start exited with "no space left" on a sound disk. The one after worked.

## Cause

Linux gives an error that nobody has seen to the next sync of that file, and a start syncs all that it finds.

## Fix

After a failed sync the start writes the file again, and fails only if that cannot be synced either. A bare second sync would succeed without writing anything.

## Test

`TestAnOldWriteBackErrorHasItsFileWrittenAgain`, which failed before.

## Cost

That file is written once more.

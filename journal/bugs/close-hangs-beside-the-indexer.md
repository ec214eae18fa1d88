# A CometBFT node hung in Close

**Found by** CI, on a busy machine.

## How it showed

`TestWhatIsTooLargeToBroadcastComesByCatchUp` had to kill a node, just after it had committed 16 MiB.

## Cause

CometBFT does not wait for its indexer. goleveldb writes a large batch as a transaction, and keeps its write lock if a close interrupts the opening of that. The close then waits for the lock.

## Fix

A close waits for the batches that are being written.

## Test

`TestADatabaseClosesBesideALargeWrite`, which hung before.

## Cost

None.

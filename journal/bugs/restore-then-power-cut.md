# A restored folder gave receipts before it was on disk

**Found by** an independent tester (a model), on real processes.

## How it showed

A replica was restored by the manual, and confirmed block 21 and so its 20 predecessors. After a power cut 10 s later their segment and `node.key` were empty.

## Cause

A start took what it found in its folder for durable. `cp` leaves it in the page cache.

## Fix

`datadir.Lock` syncs every file of the folder and of the store, through links too, and the folders that name them.

## Test

`TestAFolderIsSyncedBeforeItIsUsed`.

## Cost

One sync for each file at a start. After a restore the start waits until the copy is on disk.

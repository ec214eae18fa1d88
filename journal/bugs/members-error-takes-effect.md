# A refused change of members took effect at the next restart

**Found by** a model that tried a public bug report of another system here, and the tester of the chain (a model).

## How it showed

With one inode left, `PUT /v1/members` got 500. After a restart the refused lists were in force.

## Cause

The file was renamed into place, and then making its marker, or syncing the folder, failed. Consumers and the guard's record had the same flaw. So had `answers`, where a refused request's ID could stay on a number that another then took.

## Fix

The synced rename is the commit, and a missing marker is made later. After a failed sync `durable.Change` puts the old file back, and the store writes its old consumers again. If that fails too, the error is `unknown_outcome`. A publish is refused while `answers` can neither record that it displaces another request nor be removed, and an unreadable `answers` stops the start instead of being written over.

## Test

`TestAChangeWhoseSyncFailsIsTakenBackOrCalledUnknown`, `TestEachFileOperationFailsInTurn` for consumers, `TestAFileThatIsOutOfReachGivesNoBlockToARefusedRequest`. Only the case script makes the marker of the members fail.

## Cost

One more link and unlink for each change of members and each guarded signature.

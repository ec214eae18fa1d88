# A publish that was refused with 507 kept its number

**Found by** the tester of the core (a model), and a model that tried a public bug report of another system here.

## How it showed

Syncs of the table failed during one publish. After a clean restart, other bytes for that number got `lost_block`.

## Cause

The table kept the failed record, and only memory knew that it had failed. The next start took it for a damaged block.

## Fix

A failed save is taken back at once: the table is cut, then the segment. If either cut cannot be synced, an empty file `N.B.end` marks the records as refused. If that fails too, pruning, the next save and the stop try again.

## Test

`TestABlockThatIsRefusedWhileNoTableCanBeSyncedUsesNoNumber`, `TestEachFileOperationFailsInTurn`.

## Other options, and wrong guesses

Replacing the table as the second resort failed the case, in which no table can be synced. Removing it would have cost the third copy of the saved headers.

## Cost

A new kind of file in `store/`, which earlier releases ignore.

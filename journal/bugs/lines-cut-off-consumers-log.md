# Acknowledgements that were cut off `consumers.log` were forgotten with no note

**Found by** the reader of the project's record (a model), as lost-5.

## How it showed

After a crash, whole lines were cut off `consumers.log`. The node started with no note, and the consumer got those blocks again. A missing `peers` file gave no note either.

## Cause

A journal that lacks its last lines is exactly the journal of an earlier moment, and nothing outside it said how long it had been. Nothing said that there had been a `peers` file.

## Fix

`consumers.expected` gets each change again after its sync, and is emptied durably before the journal is replaced. A start puts back the changes that only it has. The empty marker of earlier releases counts as no changes. `peers.expected` does for `peers` what `members.expected` does for `members`, but gives a note and does not refuse.

A positions file stays as it is, since no fix is possible. The application writes it, from the command's standard output. Cut at a line's end it has the same bytes as the file of a run that was stopped there, from which the command must resume. No block is skipped: those that it no longer lists come again.

## Test

`TestAnAcknowledgementThatIsCutOffAfterACrashIsNoticed`, `TestNoCutLosesAnAcknowledgement`, and the case of a removed `peers` file in `TestALostOrDamagedFileStopsTheStartOrIsNoted`. `TestNoCrashPassesForALostAcknowledgement` and `TestEachFileOperationFailsInTurn` check that no fault gives a false note.

## Other options, and wrong guesses

The first fix only counted the changes, and gave [a false note](hot-backup-false-damage.md). At first the second file was not synced, which [left a gap](ack-cut-off-after-power-loss.md). A missing `peers` file could hold the start as a damaged one does, but then a network whose nodes all had `store` and `peers` removed would no longer start.

## Cost

One more write for each acknowledgement, and one more sync when the journal is replaced.

# A backup of a running node opened with a false `damaged_file`

**Found by** the tester of the fixes (a model).

## How it showed

Some copies that were made while a consumer acknowledged gave the note for an intact `consumers.log`.

## Cause

The first fix of `lines-cut-off-consumers-log` counted the changes in a second file. A copy that takes that file later than the journal is just like a journal that was cut.

## Fix

The second file holds the changes themselves, so a start puts them back and has nothing to report. It counts only beside the snapshot whose checksum it has.

## Test

`TestFilesOfDifferentMomentsGiveNoNoteAndMoveNoConsumerTooFar`.

## Other options, and wrong guesses

A journal of fixed length would show a cut in one file, but needs writes in place.

A later lead suspected copies that span the deletion of a consumer and its return. Of 200 copies of a real node that did so 216 times, each started with no note and at a position that the consumer had had. For 19 of them `cp` exited with 1, which in a second run was always for a file that had gone.

## Cost

The changes take their room twice: 256 KiB more with few producers.

# A backup that overlapped a pruning undid acknowledgements

**Found by** a tester, a model, on real nodes. `dfdd41a6` has it too.

## How it showed

The manual's `tar` of a running node copied an old segment, and a later one was pruned before its turn. After the restore, the consumer kept blocks that it had acknowledged long before. A reader that was current got 12 to 48 of them again, each with a false conflict.

## Cause

A start judges each acknowledgement anew by the held headers. Above a hole that has expired everywhere it proves nothing, and what it had proven was only in memory.

## Fix

Each acknowledgement stores a *proof*: the number up to which the headers bore it out, and the store's clock. It ends the doubt about blocks that were saved before then. A start puts the clock at least there, so that no later block passes for an earlier one.

The first version fed the proof into `Taken`, which overrules every verdict. That could have released a block that was unreadable at the acknowledgement, or rejected then and accepted since. A proof now lifts only the doubt about a block in which nothing hints at a fork.
Copying `heads.log` last would also have cured it, but not for the released manual's command.

## Test

`TestBackup_AHoleUndoesNoAcknowledgement`, which failed before, and `TestBackup_AnAcknowledgementReleasesNoLaterBlock`, which fails without the clock's step. The tester's script passes.

## Cost

About 120 bytes for each producer with blocks in an acknowledgement, and one more judgement of it. `dfdd41a6` ignores the field. A copy that is older than the retention still repeats what its consumer had not acknowledged.

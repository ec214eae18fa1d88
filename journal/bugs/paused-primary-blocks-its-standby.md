# A frozen primary kept the guard's record from its standby

**Found by** an independent tester (a model), on real processes.

## How it showed

The primary was stopped while it wrote the shared record. For a minute every publish of the standby got `signer_failed`, though the signer was sound.

## Cause

A guard held an exclusive lock across two syncs, and the others waited for it without a limit.

## Fix

Guards need no lock among themselves. `durable.Update` creates its temporary file, deletes those of all other updates, and only then reads the record. An update whose file is gone cannot rename it, and starts again.
So a thawed primary cannot undo what the standby has recorded. A deadline alone would have named the lock, and still have stopped the failover.

Earlier releases need the record to themselves. Guards therefore take the lock shared, and give up after 5 s with an error that names it.

## Test

`TestAFrozenProcessHoldsUpNoOtherGuard`, `TestAGuardNamesALockThatAnEarlierReleaseKeeps`.

## Cost

Each signature lists the record's folder. Guards that sign at the same moment may repeat a write.

# One failed unlock stopped a guard for good

**Found by** `TestEachSystemCallFailsInTurn`, on its first whole run.

## How it showed

With an I/O error injected into one `flock` call, the next signature never returned. Every guard that shares the record would wait likewise.

## Cause

The locking library closes its file only after an explicit unlock has worked, so the lock stayed.

## Fix

The lock file is locked as the record is, and released by closing it.

## Test

`TestEachSystemCallFailsInTurn`, in the guard's workload.

## Cost

None.

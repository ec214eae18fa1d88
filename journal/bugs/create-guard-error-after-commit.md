# `CreateGuard` could fail and leave its record

**Found by** a new test that fails each system call on the small files in turn.

## How it showed

After an error from `CreateGuard` the record existed, so a second call failed with "file exists".

## Cause

It resolved the path and read the record after it had made it.

## Fix

It resolves the folder first, and does nothing that can fail afterwards.

## Test

`TestEachSystemCallFailsInTurn` in `internal/lab/diskfaults`. It runs changes of members, a guard and `answers` under strace, and fails each system call once, with all later ones of its kind, and with all later ones. It models no power loss.

## Cost

None.

# With its lock file removed, a guard could sign a number twice

**Found by** a model, in the search for relatives of [lock-removed](lock-removed.md).

## How it showed

In a test that removes the lock file while eight signers ask for one number.

## Cause

Two signers then locked different files, and both found the number free.

## Fix

The record itself is locked too. Each commit replaces it, so a signer that gets the lock checks that its file still has the name.

## Test

`TestGuardsTakeTurnsWhileTheirLockFileIsRemoved`.

## Other options, and wrong guesses

A lock on the record's folder would wait for ever where that is a node's data folder.

## Cost

None.

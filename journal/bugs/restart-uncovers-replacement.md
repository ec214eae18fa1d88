# After a restart, a block was confirmed without the replacement before it

**Found by** the tester of signers and judges (a model).

## How it showed

A replacement was submitted without waiting, and the peers deferred it. After a restart a later block was confirmed, though no peer had the replacement.

## Cause

A restart made only the last block pending again, so there was no pending replacement to wait for.

## Fix

It also resumes the replacements that the history bypasses, above the last confirmation that it knows of.

## Test

`TestAConfirmationCoversAnEarlierReplacement`, after a restart.

## Cost

None.

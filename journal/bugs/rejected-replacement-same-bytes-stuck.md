# A key was stuck after a rejected replacement was replaced by its own bytes

**Found by** the tester of the last fixes to numbers (a model).

## How it showed

Later blocks stayed pending, also after restarts.

## Cause

Since [receipts go by lineage](confirmed-with-no-copy-under-same-bytes.md), peers waited for the rejected version that the next block names. The producer compared bodies, and did not tell them to pass over it.

## Fix

It compares lineages too.

## Test

`TestAKeyGoesOnAfterARejectedReplacementIsReplacedByItsOwnBytes`.

## Other options, and wrong guesses

[The bound on versions](fifth-branch-same-bytes.md) had the same mistake.

## Cost

None.

# A node named the failed rival of its own confirmed block

**Found by** the tester of a key's numbers (a model).

## How it showed

After a restart, or when a rival came during a repeat, the node whose block was confirmed logged that it was not, and named the rival in `heads`.

## Cause

A confirmed block is pending again at those times, and any pending block failed on a rival. My fix of [the old primary's heads](old-primary-heads-name-failed.md) then followed that.

## Fix

A block that is known to be confirmed is reported so, unless the rival is its replacement.

## Test

`TestARepeatThatWaitsWhenARivalComesSucceedsIfItsBlockWasConfirmed`.

## Cost

None.

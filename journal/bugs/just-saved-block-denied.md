# A read that raced with a save could get 404 for the block

**Found by** a code review (a model).

## How it showed

Not seen on real processes. Asked about a block that it held, the chain answered that the number had another hash.

## Cause

A save ends on another goroutine, so the block can enter the store between a read's last look and its question why the block is lacking.

## Fix

Such a read gets 503 `unavailable`, and finds the block when it is repeated.

## Test

`TestABlockThatHasJustBeenSavedIsNotDenied`.

## Cost

None.

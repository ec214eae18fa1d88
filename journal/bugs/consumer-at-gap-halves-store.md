# A small store stopped half empty, for blocks that were known to be gone

**Found by** the tester of the fixes (a model).

## How it showed

A consumer stood at a gap below the base, and had not acknowledged it. The node refused blocks with 15 of 32 MiB in use, and its error said only to raise the limit.

## Cause

The fix of [a consumer below the base](consumer-below-base-deadlock.md) kept room for its next block, whether or not that could come.

## Fix

No room is kept for blocks that a search has found gone. Where room is kept, the error says so.

## Test

`TestNoRoomIsKeptForBlocksThatAreGone`.

## Other options, and wrong guesses

The findings that give gaps last for only a minute, since a holder may return. So these are remembered apart from them, until a restart.

## Cost

Until a stream has asked, the room is still kept. If a holder returns after the store has filled, its blocks need a higher limit.

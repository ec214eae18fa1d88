# After a gap, a full store had no room for the blocks of a holder that returned

**Found by** the tester of the pull and the store (a model).

## How it showed

A consumer's only holder was down, so a stream got a gap. The store filled. When the holder returned, the consumer got neither a block nor a gap.

## Cause

The fix that kept no room for blocks that nobody has. A gap is not final.

## Fix

Such blocks keep the sixteenth of the store, and give up only the room for a block of the largest size.

## Test

`TestNoRoomIsKeptForBlocksThatAreGone`, which now also saves the missing block. The tester's script still fails: its consumer gets two blocks, which fill the sixteenth, and no more in 100 s. By the code the next come after the five minutes for which [such blocks are kept](tight-disk-stream-waits.md).

## Other options, and wrong guesses

Dropping a fetched block as soon as the consumers have acknowledged it would end the pauses. But the release promises every block five minutes, and the store cannot tell
whether another stream's client has yet to get the body. So the pauses stayed, until [the store counted deliveries](../expired-blocks.md). [A note](stream-waits-for-room-unnoted.md) now names them.

## Cost

A sixteenth of the store, up to 16 MiB, while a consumer stands at a gap.

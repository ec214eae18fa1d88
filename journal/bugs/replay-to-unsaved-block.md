# Replays made a relay push an unsaved block without bound

**Found by** a reviewer of the code (a model).

## How it showed

One peer replayed the stripes of a block every 5 s to a relay whose disk was full. The relay pushed 183 block sizes where 18 are allowed.

## Cause

What a flight had spent was kept only if its block was incomplete. But it is saving that makes a node decline a block. One that was whole and waited for the disk began each new flight with a fresh bound.

## Fix

What was spent is kept until the block is saved, and dropped then.

## Test

`TestReplaysToARelayThatCannotSaveYetStayWithinTheBound`, which the finder wrote.

## Other options, and wrong guesses

The record still holds at most 1,024 blocks, and a restart clears it. A block that drops out of it can be pushed up to its bound again.

## Cost

None.

# A returning node filled its disk from an archive

**Found by** the tester of the clients (a model).

## How it showed

A node that had been down for ten hours fetched all of them from the one peer whose consumer kept them, filled its disk, and stayed unready.

## Cause

Any claim to hold the next block kept the base from moving, however old the block.

## Fix

If most peers have pruned the block and all its holders say that it is past their window, the base moves, unless the node has a consumer. Streams still get the blocks on request.

## Test

`TestAReturnerFetchesExpiredBlocksFromAnArchiveOnlyForAReader`.

## Other options, and wrong guesses

Moving the base was not enough: up to 11 of 30 MB arrived before the other peers had answered. Such blocks are now not asked for until then.

## Cost

A running node waits 1.5 s before it fetches blocks that are past the window. A node with a consumer still fetches all of them.

# Nodes that missed expired blocks together gave no gap

**Found by** the tester of the operator's tools (a model).

## How it showed

Three of seven nodes were cut off while five blocks were confirmed and expired. After the heal their streams waited with no gap, and reads said "not here yet", for as long as the producer stayed idle.

## Cause

With no later block, those who say that a block is gone had to outnumber those who never saw it by three to one. The three were each other's witnesses that it never got out.

## Fix

The three to one guards against a few liars in a small sample. So a plain majority is enough once every contact has been heard. A minority of `confirmations` peers is enough once the node has had a signed header for a whole window, and the block has not turned up.

## Test

`TestNodesThatMissedExpiredBlocksTogetherGiveAGap`, with three and with five nodes cut off from four.

## Other options, and wrong guesses

My first version counted the window from the first claim. Liars could have run that clock down before the block was signed, so it now starts with the header.

## Cost

Where those that missed the blocks are the majority, the gap comes an hour after the heal, or with the producer's next block. `confirmations` liars can make a node give up a block that nobody has delivered for an hour.

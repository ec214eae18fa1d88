# A read error of 8 s made a gap

**Found by** a tester (a model).

## How it showed

A lagging consumer's node had the only copy of ten blocks. Reads failed with EIO for 8 s, and `follow` was told to skip them. Seconds later they all read again.

## Cause

Outside the store, a block that is set aside counted as one that is not there.

## Fix

For two minutes after a fault, a node gives no gap for blocks in a file that is absent or fails to read, and leaves peers' searches for them unanswered. A block that was read with other bytes is not waited for.

## Test

`TestBlocksThatADiskFailsToReadForAWhileAreNoGap`. `TestBlocksThatStayUnreadableEndInAGap` guards the other side.

## Other options, and wrong guesses

Holding the base too was proposed. That would hold up a start, and blocks that return below the base are still delivered.

## Cost

The gap for a file that is lost for good comes two minutes later. Other nodes wait 30 s for such a holder if it is in a minority, so a longer fault still gives their streams a gap.

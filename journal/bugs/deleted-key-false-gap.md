# A key deleted from the file got a gap without a question, or none at all

**Found by** the fixer of the gaps, from a tester's script and lead (a model).

## How it showed

A stream got `gap 1 to 7` while three peers served those blocks. A block that was missing above the base gave no gap, even when nobody had it.

## Cause

For a key in no list the node asked nobody. It called all below its base gone, and nothing above.

## Fix

The node searches as for any key. It still takes no block of that key, so the stream waits while a peer has the block, and gets the gap when none does.

## Test

`TestAKeyDeletedFromTheFileGetsAGapOnlyIfNoPeerHasItsBlocks`, `TestAMissingBlockOfADeletedKeyEndsInAGapOnceNobodyHasIt`.

## Cost

Such a stream delivers nothing more of that key until it is listed again or the peers drop the block. Each holder is asked every 5 s meanwhile.

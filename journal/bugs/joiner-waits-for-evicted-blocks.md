# A joiner waits in silence, and for good, for evicted blocks

**Found by** an independent tester (a model), in virtual time. It came with [sealed keys](../sealed-keys.md), and was never released.

## How it showed

A release before `977975b4` had evicted a removed key's six blocks on every node. A joiner was ready with no note, and its stream waited at block 1.
That was thought to end with a gap once the blocks would have expired. The test of the new note showed that it did not: the stream still waited after that.
The earlier test had started its joiner only afterwards.

## Cause

The vote on evictions went with the juries. A head that holds nothing makes no claim, so the joiner kept nothing of it.
And a ready node does not compare a closed key of which no block is kept, so it never saw its peers' bases move.

## Fix

The node keeps such a head of a chosen peer, for a few keys. It has the note `blocks_evicted`, and compares closed keys again whenever the head is a minute old.
The base then moves by the usual rule, and the stream gets its gap. A liar can cause the note and that comparison, and no gap.

Not tried: the released vote, which gave the gap at once. It would be the one rule left by which unsigned heads alone say where a closed history ends.

## Test

`TestAJoinerSaysWhyItWaitsForAnEvictedHistory`

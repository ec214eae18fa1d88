# A confirmed block of an expired number never reached readers

**Found by** reading the stated limits (a model), and reproduced in the simulator.

## How it showed

A key ran on both sides of a partition that outlasted the retention. The minority confirmed blocks 51 to 62. The majority had pruned its own 1 to 100. After the heal every node saved the twelve, and no stream of a reader at 100 handed them over, or told of them.

## Cause

A stream holds back a block that it cannot place, unless something hints at a fork. It held back for good what lies below the node's base, so that one reader of an archive floods no others. The only hints were a second held version, a replacement, or a contradicted anchor. Here the other versions were gone, and the reader's anchors were at 32 and 64.

## Fix

A block that is inside the window, at a number that the node has pruned, is itself such a hint: the version that expired was another. Its number now counts as contested, so it comes at once as a `possible` sibling. Heads already counted such a block as a fork, which is why it spread.

A node that joined later has pruned nothing. There only what a reader asked for, or what came expired, now waits for good. Any other block comes after the usual wait.

## Test

`TestABlockOfANumberThatHasExpiredOnTheOtherSideOfAPartitionReachesItsReaders` failed in all four forms: with an idle or a busy key, on an old node or a new one. `TestAnArchiveThatOneStreamReadsIsNotRepeatedToTheOthers` now opens the stream that its name speaks of.

## Other options, and wrong guesses

To hand over every unexpired block below the base after 15 minutes [failed](blocks-held-back-behind-a-reader.md): with no fork at all, it repeats what one slow stream reads from below a checkpoint to all the others. My first build took a joiner's numbers for expired unless it had noted a skip. It failed, since a joiner or a returner can note one over expired numbers too. To compare a block's age with that of a higher one fails when the key is idle and none is held.

What stays is [another bug](blocks-held-back-behind-a-reader.md): a fork between two anchors, whose other branch is lost, looks like a node that is behind (`TestAForkBetweenAReadersAnchorsComesInTime`). If such a block expires unread, [its node tells of it](sibling-expires-unread.md).

## Cost

A peer that gives too low an age for an archived block causes a marked repeat. Nothing changes for blocks above the base. On a node that has never pruned the block comes after 15 minutes.

# Judging a position without walking the history

## The problem

Every question about a position copied all of a producer's blocks under the store's lock. That [froze nodes](bugs/consumers-freeze-the-node.md) for up to 40 s.

| option | verdict |
| --- | --- |
| Copy in pages, outside the lock | Not built. 100 readers would still each hold a verdict on 540,000 blocks. |
| Begin at the lowest fork | Not built. One early replacement brings the whole walk back. |
| Leave out only what is proven taken | Not built. A reader far ahead of its node has nothing proven. |
| Fold every plain stretch | Chosen. |

A verdict changes only near a fork, a hole, or a number that the position names. The store knows the first two, so it leaves out the rest, and the blocks at a fold's ends stand for it.
A reader that is owed a fold reads it 256 numbers at a time. Where a threshold of time lies inside one, a bisection finds it.

`TestFoldsChangeNoAnswer` compares every answer with that of an outline which folds nothing. It ran on 400 seeds, and showed three mistakes in the first version: a forgotten branch was linked only down to a fold,
anchors inside one were lost, and `Through` passed over a fold's early saves.

## The summary

A position with over 8 side branches has a digest of the lowest blocks, which hashed each of them. Now a block's lineage takes the place of its parent's, so a fold does not change it.
The first version left out where a stretch begins, and so covered a parent that came late. `TestRandomTreesOnOneOpenStream` caught that.

## The cost

A summary that `f7e2ce67` made no longer matches. A reader with over 8 retained side branches gets the oldest again, once and marked, as it does whenever its node has pruned.
Stretches of version 1 headers, which name no parent, are not folded.

## At the limits

One real node on four shared cores held 564,001 blocks with an early replacement, and 64 consumers. 100 readers resumed together every 8 s, while a pruning dropped 24,000 blocks.
It stayed ready. The slowest of 1,127 publishes took 57 ms, a checkpoint at most 11 ms, and the node peaked at 459 MiB. That is one run.

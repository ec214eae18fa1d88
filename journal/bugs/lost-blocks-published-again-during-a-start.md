# A node is ready while blocks that were lost everywhere are being published again

**Found by** the fixer of the pull (a model), in the random schedule 61000320f. Traced by the fixer of starts (a model).

## How it showed

`ready_early`: node 1 started at 44.3 s, and was ready at 68.4 s without block 8, which had been confirmed long before. It saved the block at 69.4 s.

## Cause

All five disks lost the block, the last at 57.0 s, before any message had named it to node 1. From 61 s the producer's application published its history again, one block a second, and block 8 at 67.0 s.
Each came as a fresh push, overlapping the next. A start waits for such blocks until shortly after its wait for answers, and then once more.

## Why it is beyond a fix

Take two runs.

1. Blocks 1 to n are confirmed, every disk loses all trace of them, and the application publishes them again.
2. They were never published before. The application publishes the same bytes at the same times, and goes on for ever.

Up to block n every node has the same disk and gets the same messages in both. That holds for the producer's node too, so it cannot mark the blocks as old.
In run 2 the node must get ready at some block k, while later ones are still to come. It then does so in run 1, for any n above k.

So such blocks count as new. That loses nothing: they come within 10 s and in order, and until then the node answers "fetching" or "not here yet".

## Test

The checker asked for the impossible. It now takes a block for a live one if every disk lost it before any message named it to the starting node.
`TestABlockThatNoDiskHadAtAStartIsLiveWhenItIsPublishedAgain` has stories on both sides: a header that came before the loss still binds the node.
`TestSchedulesThatAreStillOpen` holds 61000320f to every rule but lateness.

## What is left

The same schedule shows the price of waiting. Node 4 always has two of these blocks under way, waits for one round of them too many, and is ready 2.2 s late.

## Attempts to break the argument

A reviewer (a model) found no way. A signed time would be new in both runs, and so would a guard's record if its disk was lost too.
The checker's excuse is wider than the argument: it asks that every body was lost, not every trace. But a header without a body is no head, and the promises already excuse a start that no message told of the block and that had no holder all through its wait. A first answer that names the new copy still binds the node.

`TestAStartWaitsForLostBlocksThatAreBeingPublishedAgain` shows it, and is expected to fail.

A second reader (a model) could not break the argument either.

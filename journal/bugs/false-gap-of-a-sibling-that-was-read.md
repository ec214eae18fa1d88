# A sibling that was fetched for a reader was held back until it became a gap

**Found by** seed 174 of `DeliveryThroughRandomFaults`, with a change to how many syncs a save takes. Without that the seed passed, by its timing.

## How it showed

A reader was told of a gap at 26, six minutes after it had moved to a node on an empty disk. Two other nodes held both versions of 26.

## A wrong guess

The log showed both versions being handed to that reader, so we took it that its position had forgotten one. But this reader ignores siblings, and its stored position never had it. The gap named a block that it really lacked.

## Cause

The record of the expired fork showed that the reader lacked 26, and its node fetched that one version by its hash, within 0.2 s. The reader's own version was not there, so nothing among the held blocks hinted at a fork, and the block
was held back for headers that would never come. When it expired, the stream was still owed it, and told the gap. Two parts of the reader had judged one block by different evidence.

## Fix

A position already remembers the blocks that it is known to lack. Such a block is never held back.

## Test

`ASiblingThatTheReaderIsKnownToLackIsOwedThoughItsRivalIsNotHeld`.

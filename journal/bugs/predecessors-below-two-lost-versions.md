# A confirmation left out the predecessors below two lost versions

**Found by** an independent tester (a model), by reading.

## How it showed

A producer lost its pending blocks 2 and 3, beside a standby's versions. Once they were replaced, block 4 was confirmed with no copy of block 1.

## Cause

A lineage bridges one missing header, but not two. The request then named nothing below them, though the producer held the blocks.

## Fix

The producer cannot tell which held block is the predecessor, so it names them all: every branch that ends below the missing ones.
Several of those can end at one number, so the parts of a long request now go by number and ref.

## Test

`TestLostVersionsInARowExcuseNoPredecessorBelowThem`.

## Cost

While such a break is inside the window, a sibling below it that peers defer or reject holds up confirmations until it is replaced. Other publishes send the same bytes as before.

## What is left

A block below the break that the producer lacks too is not waited for. Nothing that it holds names the block, so it cannot tell that from one which never existed. If a peer has it, it spreads like any sibling.

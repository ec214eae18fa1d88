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

## A lost block below the break

A block below the break that the producer lacked too was not waited for. We had said that nothing names it, but the headers of damaged blocks do, and the store finds those again at each start.
The producer now follows them down. It seeks such a block like any missing predecessor, and answers `lost_block` if nobody has it and it is not replaced (`TestALostVersionBelowAReplacedOneIsALostBlock`).

## Why the rest is beyond a fix

**Open** if the headers are lost too. Take a producer on an empty disk, whose peers hold its block 4 and a standby's 1 to 3. Its own 2 and 3 are lost, and have been replaced.
In one run they descended from the block 1 that is held, and in the other from a lost one. The runs differ only in block 4's `Parent`, a hash over a body that nobody has.
The first must confirm. Otherwise any two lost blocks would make the operator replace every number in the window. So the second does, and `TestALostVersionThatNoHeaderNamesIsALostBlock` is expected to fail.
If a peer has such a block, it spreads like any sibling.

## The checker held the old rule

After the fix, schedule 2111 failed with `false_loss`. Its producer held block 4, whose ancestors 1 to 3 were lost everywhere, and another version of block 1. It named all three as lost, which is true.
The checker allowed that only for the parent of a held block. It now follows the line down through lost blocks. A version that is to be had, already replaced, or no ancestor of a held block is still a `false_loss`.

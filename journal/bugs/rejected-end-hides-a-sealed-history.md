# Rejected blocks at a sealed key's end hide its whole history

**Found by** an independent tester (a model), on real processes. It came with [sealed keys](../sealed-keys.md), and was never released.

## How it showed

A key's blocks 8 and 9 were rejected by three judges, and confirmed by a node that had none. `ends` in the judges' status named only block 9, and the key was sealed there.
With that node down, a joiner was ready with none of the blocks 1 to 7, which all three held. It had the note `block_excluded`.
In virtual time the same happened with no entry at all, on the trusted nodes' word. A thief's blocks are the likeliest to be rejected.

A joiner with the same judge also had the note `network_file`, which told it to mend a right entry to block 7. That would have cut off two confirmed blocks.

## Cause

A node keeps a key's latest header without its block, when the producer records it. `BranchEnds` gave that header, and left out the block below the hole, since its successor might be the missing one.
But no node lists the header of a rejected block 8, so nothing led down from 9.

The note compared the entry with the latest stored header, and a rejected one is not stored.

## Fix

The block below each hole is an end too, in the status and in the trusted nodes' word. The node holds it, so that names nothing which it has not taken.
An operator who names only the rejected block still gets `block_excluded`, with the entry to add. The other note is left out while the application declines a block of that key.

## Tests

`TestTheEndsOfAKeyLeadAJoinerToEveryBlockThatANodeHolds`, `TestAJoinerGetsASealedHistoryBelowRejectedBlocksOnTheTrustedNodesWord`, `TestARightEndAboveARejectedBlockIsNotCalledWrong`

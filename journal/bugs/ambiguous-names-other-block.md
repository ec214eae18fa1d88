# `ambiguous` named a block that had other bytes

**Found by** the tester of the core (a model).

## How it showed

After a lost disk and a checkpoint, a retry was told to wait for the block just below the node's history. That gave `wrong_seq`, and one client looped 1,000 times.

## Cause

The entry that stands for all unseen blocks was reported like a block with the same bytes.

## Fix

That refusal has no `earlier`, and its text says to look on a node that has those blocks.

## Test

`TestARetryIsRefusedWhenTheBookIsOlderThanTheCheckpoint`.

## Cost

None.

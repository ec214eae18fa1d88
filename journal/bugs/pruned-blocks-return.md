# Nodes fetched again the blocks that they had just pruned

**Found by** an earlier tester (a model).

## How it showed

With some peers stuck at their disk limit, each healthy node saved 73 blocks again right after pruning them.

## Cause

While a pruning ran, the store had dropped the blocks and the chain still went by the old base. They looked missing, and the stuck peers offered them.

## Fix

What to ask for, and what to admit, goes by the store's base too.

## Test

`TestBlocksThatAreBeingPrunedAreNotFetchedAgain`.

## Cost

None.

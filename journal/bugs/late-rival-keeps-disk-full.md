# A rival that is the last block to fit keeps a consumer's store full

What this page leaves open has since been fixed: see [consumers](../consumers.md).

**Found by** the tester of the consumers (a model).

## How it showed

Blocks 1 to 29 filled a store, and a small rival of block 2 still fitted. The consumer read the conflict and acknowledged all 29. Only block 1 was released, and block 30 never came.

## Cause

A rival stays, with the blocks above it, until a block that was saved later is acknowledged ([why](consumer-loses-rivals.md)). A full store can save none.

## Fix

None: the bug is open. The node needs room for one more block, or the consumer deleted.

## Test

`TestARivalThatIsTheLastBlockToFitLetsAConsumerMakeRoom` is expected to fail.

## Other options, and wrong guesses

An application that has read the conflict sends the same acknowledgement as one that left before the rival came, so no rule on acknowledgements can release it safely. Refusing the rival until there is room lets the base pass its number, and it may then never be named. Dropping only the blocks above it leaves a hole above the base, which the node would fetch again. None of these was built. A cure needs acknowledgements that name conflicts, or rivals that are kept below the base.

## Cost

None.

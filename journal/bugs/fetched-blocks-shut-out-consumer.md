# Blocks that another stream had fetched shut out a consumer below them

**Found by** the tester of the consumers (a model).

## How it showed

A node with 200 MB began at block 24. One stream fetched 5 to 24, and live blocks filled the store. A consumer at 0 then got neither block 1 nor a gap, though 17.6 MB were kept for it.

## Cause

In a nearly full store, blocks below the base may take only as much as they leave. That counted 5 to 24, which could not go until the consumer had passed them.

## Fix

For a consumer's next block, only the blocks below it count. In the same case the consumer got all 24 blocks.

## Test

`TestBlocksFetchedForAnotherStreamDoNotShutOutAConsumerBelowThem`.

## Other options, and wrong guesses

Exempting that block altogether would let a consumer's old blocks take all the room, one after another.

## Cost

Old blocks may take up to half of the room that was left.

# Blocks above a hole left no room for a far larger one

What this page leaves open has since been fixed: see [consumers](../consumers.md).

**Found by** the fixer of [a full node that stayed full](acked-all-still-full.md) (a model).

## How it showed

A consumer waited at a hole, and later blocks of 10 KB filled a store of 1 MiB. The missing block had 200 KB. It did not fit until the limit was raised or the consumer deleted.

## Cause

The room kept for the hole was a sixteenth of the store. With several producers, the leeway over the share was a quarter of the later bytes, whatever the block's size.

## Fix

While there is a consumer, the blocks above the holes of all producers together leave room for a block of the greatest size, or half of the store if that is less. Blocks below a hole do not count, since they can go. The block that fills a hole may exceed its producer's share by its own size.

## Test

`TestBlocksAboveAHoleLeaveRoomForAFarLargerOne`, `TestBlocksAboveAHoleLeaveTheirShareToAFarLargerOne`, `TestBlocksAboveTheHolesOfAllProducersLeaveRoomForAFarLargerOne`.

## Other options, and wrong guesses

Dropping the highest blocks would make room for any size, but the store would destroy what it had reported as saved. Keeping 16 MiB in a store of any size would have a small one refuse every block that comes out of order. So a store under 32 MiB can still shut out a block that is over half its size. That is open: `TestBlocksAboveAHoleLeaveRoomForOneOfOverHalfASmallStore` is expected to fail.

## Cost

A store under 256 MiB with a consumer takes fewer blocks above a hole. A key that leaves a hole can exceed its share by one block.

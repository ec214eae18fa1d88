# A stream from below a checkpoint stood still on a tight disk

**Found by** the tester of the fixes (a model), as a lead.

## How it showed

A node began at a checkpoint, and a stream asked for the 100 MB below it. With limits of 28, 57 and 104 MiB it got 24, 48 and 88 blocks, and no more in the ten minutes that I watched.

## Cause

Blocks from below the base were held for only five minutes when room was short, but they still had to be past retention to go. Below a checkpoint they can be young.

## Fix

With under an eighth of the room left, a block that was fetched from below the base goes after five minutes at any age, unless a consumer needs it or the node had skipped it by mistake.

## Test

`TestYoungBlocksFromBelowTheBaseMakeRoomForThoseThatAStreamNeedsNext`.

## Other options, and wrong guesses

Dropping every block below the base would take a young replacement that the node has given a receipt for. The record has no field to tell them apart, so those fetched before a restart stay until they expire.

## Cost

Such a stream still gets one diskful every five minutes.

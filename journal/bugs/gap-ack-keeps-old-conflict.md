# Acknowledging a gap kept all blocks from an old conflict on

What this page leaves open has since been fixed: see [consumers](../consumers.md).

**Found by** the tester of the consumers (a model).

## How it showed

Number 2 had two versions, blocks 1 to 29 filled the store, and 30 to 52 expired. The consumer read all and acknowledged the gap. Only block 1 was released, and the node stayed full. That also took back what acknowledgements of blocks had released.

## Cause

A rival stays until a block that was saved after it is acknowledged. A gap's position names no block, so every rival counted as news.

## Fix

Beside a gap's position a consumer keeps the one before it, and the one that releases more counts. Two consumers that acknowledged each block and then the gap got block 57.

Part of it is open: a consumer that acknowledges only the gap still keeps the blocks from the conflict on. A full node then needs more room, or the consumer deleted.

## Test

`TestAcknowledgingAGapTakesNoReleaseBackAndSparesALateRival`. `TestAcknowledgingOnlyAGapReleasesTheBlocksAboveAnOldConflict` is expected to fail.

## Other options, and wrong guesses

The highest block below the gap could stand in for the acknowledged one. But it may have been saved after the application read the gap, as a late branch or a block whose holder returned, and would then release a rival that was never named. So that was not built. A cure needs the gap's position to name the last block that was delivered, which changes the cursor's format.

## Cost

One more position in `consumers.log` while a consumer stands at a gap.

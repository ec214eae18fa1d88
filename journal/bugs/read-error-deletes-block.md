# One passing read error let pruning delete a block's only copy

**Found by** the tester of the core (a model).

## How it showed

One GET of a pending block met an injected EIO. The next pruning deleted its segment, and the producer got `lost_block`.

## Cause

EIO was taken for lost bytes. The block left the index, and a segment with no listed block was deleted without another read.

## Fix

The block is set aside, as in [volume-returns-blocks-deleted](volume-returns-blocks-deleted.md). Pruning reads it again: after a second, then at intervals that double up to 30 s. Compaction leaves such a segment alone.

## Test

`TestABlockThatCannotBeReadKeepsItsSegmentUntilItIsReleased`.

## Cost

A pruning reads up to 64 MiB of such blocks again, and saves wait for it.

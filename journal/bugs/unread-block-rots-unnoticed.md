# A confirmed copy could rot unnoticed

**Found by** a model that read the project's stated limits.

## How it showed

Not seen in a run. A damaged block that nobody read stayed in the index. If a consumer came for it after the peers had pruned it, it was gone.

## Cause

Only reads checked a body.

## Fix

A goroutine reads all blocks in turn, 4 MiB every 5 s. What it finds is fetched again like any damage. A pass over the reference load's 2.8 GB takes 56 minutes, so each block is read within its retention.
A faster chain, or rot after the last pass, can still outlast the peers' copies.

## Test

`TestABlockThatRotsUnreadIsFoundByASlowScan`.

## Cost

Up to 0.84 MB a second of reads and checksums, off the event loop, from ten minutes after a start. The simulator runs no scan.

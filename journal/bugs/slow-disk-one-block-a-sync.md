# A backlog on a slow disk took a sync for each block

**Found by** the random schedules of the simulator.

## How it showed

In 66000057 at full size a node had fetched 11 blocks after 2 s, and saved the last after 11.6 s. Its syncs took 0.47 s.

## Cause

A batch ended at 1 MiB, so that a live block would not wait long behind it. Each block of the reference size was thus a batch of its own.

## Fix

A batch of old blocks takes half of the bytes that wait, up to 8 MiB.

## Test

`TestABacklogOfLargeBlocksSharesTheSyncsOfASlowDisk`.

## Cost

While old blocks pile up before the disk, a live one may wait for the write of about 8 MiB.

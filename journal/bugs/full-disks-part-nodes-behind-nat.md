# Nodes behind NAT missed blocks while their common peers had full disks

**Found by** the random schedules of the simulator.

## How it showed

In 2000996, 2003170 and 99200529v a producer and another node were behind NAT with no session between them. The other node missed a push, and got the block only when a third node's disk had room, 15 s later in the last of these.

## Cause

The nodes with full disks had the block in memory and would have served it. But heads, Have and lists name only saved blocks, so nobody knew to ask.

## Fix

After each failed write a node sends a few of the waiting headers to neighbours behind NAT.

## Test

`TestSchedulesWhereFullDisksOnceKeptABlockBack`.

## Other options, and wrong guesses

A Have would have been simpler, but the protocol says that it means saved.

## Cost

Up to 16 datagrams a second while a disk fails.

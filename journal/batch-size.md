# How many bytes share a sync

Four constants bounded a write: 1 MiB of live blocks, half of the old ones up to 8 MiB, 8 MiB after a failure, and 1 MiB of a producer's drafts.
So a disk that takes 0.4 s for a sync [saved 5 MB a second](bugs/slow-syncs-fall-behind.md). One measured size has replaced them: `catchup/saver_batch.go`. Models wrote and measured all of this.

## The limit

A write takes *F* for its syncs, and its bytes at a rate *R*. A block waits for the write under way and then for its own, so no rule gets the worst case under 2*F*, or 0.8 s.
Every 64 MiB a new segment adds two syncs, which makes it 1.6 s. A batch of *kFR* bytes uses *k*/(*k* + 1) of the disk, and takes (*k* + 1)*F*.

## The rule

After a write of *b* bytes that took *t*, a batch may have *b* × 4*F*/*t*. *F* is the time of the latest write that could hardly have been smaller, or of any quicker one since.
That settles at *k* = 3, and needs no estimate of *R*. On slow syncs it goes from 1 MiB to the bound of 32 in three writes. A write with three syncs does not shrink it.

## Options

Simulated: four nodes on a gigabit, of which one has the slow disk.

| | load | p99 |
| --- | --- | --- |
| As it was | 8 MB/s | 29.6 s |
| A prototype that doubled the batch, and halved it after a write of 4.5 times the shortest | 8; 20 MB/s | 2.3; 2.5 s |
| The same, halving at 1.5 times | | It failed, since the number of syncs varies. |
| **The rule above** | 20 MB/s in blocks of 100 KB; 1 MB; 8 MB | 2.4; 2.0; 1.9 s |

Not run:

- **A constant of 4 MiB** was tried [for fast disks](data-path.md) only. On this one it allows 10 MB a second.
- **All that waits.** At 10 MB a second a live block could wait 5 s behind old ones. The rule makes that 0.3 s at most.
- **The greatest rate times the least time, each over the last few writes,** as in BBR. Under a backlog all writes are full, so the least time grows with the batch, and the batch with it.

The simulated application makes one call at a time, so these runs say nothing of a slow producer. With the slow disk on all of four real nodes, [10 MB a second](overload.md#the-window) got through.

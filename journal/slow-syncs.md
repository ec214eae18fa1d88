# Twenty megabytes a second through slow syncs

With 0.4 s for each sync on every node, a network carried 10 to 13 MB/s. The aim was 20. Models measured all of this.

**The limit.** A producer's group is 32 MiB and a block, and takes three syncs in a row: its request IDs, its bodies, and its headers' copies. Every other one also begins a segment.
That is 34 MB in 1.4 s, or 24 MB/s. Larger groups would need more than the 64 MiB that drafts may take.

## Where the time went

We printed each write of a real producer, and traced its syncs by file. Two things took as long as the groups themselves.

1. **A group that crossed the end of a segment was saved as two:** five syncs in place of two, for every other group.
2. **The record of the upload budget** was raised after nearly every group, since its margin is a share of a store that was still small. It stands in the same queue.

A third followed from those. Once a draft had been refused, only half a second of drafts could wait, counting the group that was being written. So groups of 22 alternated with groups of 1 to 9.

## What each change gains

`bench/overload -sync 400ms`: four real nodes on four cores, blocks of 1.5 MB, one run each. Each row includes those above it. The figures include about 5 s in which the batches still grow.

| change | offered, MB/s | delivered |
| --- | --- | --- |
| none | 30, for 25 s | 13.1 |
| A segment ends early, if the next batch would cross its end | 37 | 15.8 |
| Three writes' time of drafts may wait beyond the half second | 37 | 18.0, 16.6 |
| Raising the budget's record takes a thirty-second of the disk's time at most | 40, for 30 s | **21.4** |
| the last, without the longer queue | 40 | 21.3 |

Once the batches had grown, groups of 21 to 24 blocks followed each other every 1.42 s, which is the limit. A block then took 3.6 s to every node at the median.
The longer queue gains nothing in the last row, where the window never held a draft. It stays for the runs in which it does. The simulated test passes with the first change alone.

## Not taken

- **Letting a batch run over the segment's end.** Every release takes a record whose offset is over 64 MiB for damage.
- **Syncing the folder beside the bodies** would allow 28 MB/s. The disk in memory counts its faults by step, so two goroutines would make a seed's result vary.

A crash can now cost a node with a slow disk the budget that it earned in the last 32 writes' time. A lower balance is still recorded at once.

# Packing the index

A node [grew by 1.4 KB for each retained block](collector-and-index.md#the-fix), to 8 GB at 1,000 blocks a second. Models counted, built and measured this. The code is `store/pack.go` and `store/entries.go`.

## What a block needs

| bytes | before | needed in memory | packed |
| --- | --- | --- | --- |
| hash, roots and signature, which nothing can derive | 128 | 128 | 128 |
| producer, number and the link to the parent, which the block before tells | 96 | 0 | 6 |
| its own lineage | 24 | 0, for a hash a step from the pack's start | 24 |
| size, times, serial, place on the disk, checksum, flags | 90 | 45 | 56 |
| pointers, padding and the label's length | 38 | 0 | 10 |
| a label of a few bytes | 8 | 4 | 4 |
| the table of Refs | 30 | 12 | 30 |
| the order of saving | 27 | 0 | 27 |
| **in use** | **441** | **189** | **285** |
| room for garbage, and the runtime's tables | 750 and more | | a quarter |

So two thirds of the 1.4 KB were not the index, but what it cost to be made of pointers. That was the larger gain.

## The design

Sixteen numbers in a row become a *pack* once they are ten seconds old, if each has one version, names the one before, and has nothing unusual such as a verdict. Its cells have no pointers.
All other entries stay *loose*, as they were: the last of each key, and those around forks. A lookup of a packed block makes a copy. A change first loosens its pack, so all code that changes a history is as it was.

- **Packs begin at multiples of 16,** so that loosening and packing again leaves no fragments.
- **Headers no longer have one address.** A check of all comparisons of header pointers found two that mattered, in `position/infer.go`.
  The storage, chain and fault tests were also run with packs of two and no delay, so that nearly every block was packed.
- **The book of answers** shared the store's headers, and would have kept them alive on a producer. It now has its own 80 bytes, and a compaction copies pointers in place of entries of 128 bytes.
- **A start** lists one segment at a time, in place of reading all tables first. It no longer copies every header to look for forks.
- **The room for garbage** follows the bytes that the collector has to look into. A key that forks every number keeps its entries loose, and the node then behaves as before.

Nothing on the disk changes.

| option | why not |
| --- | --- |
| Headers on the disk, for about 60 bytes a block | The event loop asks for old headers in over a hundred places, and none of them can wait or fail. It is what 512 MB at 1,000 blocks a second would take. |
| Today's structs in memory that the collector does not scan | It needs `unsafe`, and saves none of the 441 bytes. |
| Packing every entry at once | Each block is looked up about fifteen times in its first second, and each would be a copy. |

## The result

`BenchmarkIndex`, with a million blocks, both builds at once on two cores each of a busy machine. Two runs.

| | one key: before | packed | 1,024 keys: before | packed |
| --- | --- | --- | --- | --- |
| bytes in use for a block | 442 | 283 | 452 | 297 |
| a start, s | 3.6, 3.4 | 3.1, 2.6 | 5.5, 5.7 | 4.4, 5.1 |
| a save, µs | 9.6, 9.9 | 8.4, 8.6 | 18.3, 17.2 | 15.3, 14.1 |
| two lookups of a recent block, µs (one run) | 1.7 | 1.2 | 2.7 | 2.2 |
| of any block | 7.7 | 5.5 | 8.3 | 5.8 |
| pruning 30,000, ms | 75 | 85 | 112 | 106 |

**A start was 11 to 22% slower at first.** Each block missed the cache twice in the large table of Refs. It is now looked up there only as its pack is made, a search begins at the end, and a link is checked against the stored lineage.

## On real nodes

Three nodes began on stores of 5.4 million blocks of 192 keys, which is 90 minutes at 1,000 a second. They shared four busy cores with three of `dfdd41a6`. One run.

| | CPU until ready | MB once ready | MB under load, with a third of the blocks their own |
| --- | --- | --- | --- |
| packed | 22 s | 1,750 | 2,550, and 2,670 at most |
| `dfdd41a6` | over 160 s, and stopped before it was ready | | |

That is 325 and 475 bytes for a block. The figure of 8 GB was not measured again. The release is probably slow for its fixed limit on memory during a start, which had been mended before.

The stores came without books of answers, as after a failover. Each key's first publish then enters all its 28,000 blocks. With 64 keys at once that took about 45 s, in which the nodes were unready. That walk is older than the packs, but was not timed without them. It has [been mended](bugs/first-publish-after-a-failover.md).

## Pruning

Each pruning moved all of a key's arrivals, and visited every block that it had pruned within the hour, under the lock that the event loop needs. It now looks only as far as what it drops, and forgets pruned blocks ten minutes at a time. The gain was not timed.

# The two ends of a block's path

What a block waits for at its producer and after its last shred. Models built and measured all of this. [wide-coder](wide-coder.md) has the arithmetic.

## The problem

A prototype, also by models, traced one calm block of 16 MiB in the simulator. Hashing and coding ended at 76 ms, and the producer's syncs at 110. After the last shred, the rebuild took 36 ms and the write 32.
Its overlap was only a cost model, which took 32 MiB from 0.89 and 0.83 s to 0.71 and 0.67 on two seeds. On 125 real machines the two ends took [0.60 s](where-the-time-goes.md), twice what the simulator said.

**The limit.** The header names the body's SHA-256, which is one chain: 1 ms for each MB here, and 0.6 on AMD. It must be synced before it leaves, so a producer needs the longer of that and the disk, and two syncs.
For 29 MB in the simulator that is 33 ms. A receiver needs a decoding (14 ms on three cores), the hash, the write of what was missing, and a sync.

## The result

Means over the first 90% of the arrivals, in ms. Simulated: `wide-chain` with 120 nodes for 6 s and 500 votes a second, seed 1. The first row has the old table of costs, with one core for a job.

| | producer | rebuilding | writing | p95, s |
| --- | --- | --- | --- | --- |
| before | 185 | 60 | 54 | 1.107 |
| several cores, and writing ahead | 43 | 43 | 2 | 0.904 |
| and parity apart, and midstates | 35 | 19 | 9 | 0.858 |

Each change by itself is what is lost when it alone is taken out. 60 nodes, 200 votes a second, one seed. The p95 is one block's luck, so the p50 says more.

| without | producer | rebuilding | writing | p50, s | p95, s |
| --- | --- | --- | --- | --- | --- |
| nothing | 35 | 19 | 7 | 0.540 | 0.720 |
| writing ahead | 63 | 18 | 32 | 0.593 | 0.815 |
| several cores | 46 | 55 | 2 | 0.581 | 0.748 |
| midstates | 35 | 42 | 2 | 0.569 | 0.730 |
| parity apart, as under header version 2 | 43 | 19 | 7 | 0.553 | 0.737 |

**A wrong guess:** the new header was to be the largest gain. With three cores the parity is coded beside the hash, and costs 8 ms. Its gain is in CPU, and on nodes with fewer cores.

**Real nodes.** Seven on one idle AMD EPYC without AVX-512, with gigabit downlinks, 20 ms between them and 24 to 32 MiB every 800 ms. Three runs in turn, in ms. The later build has that day's other changes too.

| | producer | rebuilding | writing | p50 | p95 |
| --- | --- | --- | --- | --- | --- |
| `f6d20bff` | 428, 183, 186 | 152, 126, 119 | 124, 37, 41 | 1,114, 629, 626 | 1,331, 676, 686 |
| `63eddf26` | 37, 41, 50 | 35, 33, 37 | 6, 4, 5 | 367, 359, 374 | 644, 562, 420 |
| the simulator, a little earlier | 34 | 18 | 4 | 330 | 389 |

The first run met the machine's fresh memory, so it says little. The simulator's prices are those of AVX-512, which may be why it gives half of the rebuild. That was not checked on such a machine.
The p95 gained less than the p50. Simulated, that tail goes with the reserve that a producer keeps on one site: 0.55 to 0.68 s on four seeds, and 0.38 to 0.41 without it. Coding all parity at once left it at 0.48 to 0.64.

With 1.5 MB, `larkspur` at 150 nodes without votes has a p95 of 0.409 and 0.378 s on two seeds without midstates, 0.410 and 0.381 with them, and 0.408 and 0.376 under version 3.

## Writing ahead

| option | verdict |
| --- | --- |
| Append the leading bytes that are whole | With a loss of 0.05% the first gap lies at 7% of the block. |
| Reserve room in the last segment | Small blocks could not be saved behind it meanwhile. |
| A temporary file that is renamed | One more sync on the path, another descriptor for the sync than for the writes, and leftovers that older releases never delete. |
| **A segment of its own, whose record comes last** | One sync, as before. The format stays, since a segment without a record is what a torn save leaves. `977975b4` opened a store that was killed in the middle of one. |
| Direct writes | For 32 MiB and a sync: 21 to 45 ms against 19 to 30 through the page cache, and 30 to 74 in pieces of 64 KiB. CPU fell only from 13 ms to 9, and a follower would read from the disk. |

- Segments stay in the order of their saves. So a block that is overtaken by a later segment loses what it had written, and is appended.
- Only bytes that fit the header's root are written. So the rebuild now checks the root first and the hash second, and the disk works during the hash. It then never has to take back a decoding from false parity.
- It uses only a disk that is idle, 4 MiB at a time. One that is behind keeps its batches.
- From 8 MiB only: an hour of 4 MiB blocks at 40 MB a second would be 70,000 files.
- Pieces of 32 KiB are a guess between whole pieces under loss and the number of requests. No disk with a low limit on requests was tried.

**A bug that the test of each failing operation found.** With the record last, a write that failed after its first copy had left a whole block. If the disk then refused the undoing too, the caller was told "not saved", and not "unknown".

## Midstates

Hashing as the data comes was the plan, and it is built. But it stops at the first gap, and one lost shred leaves nearly all of the 30 ms for after the decoding.

SHA-256 can be *checked* side by side, if one is told its states on the way. They need no signature, since the chain adopts a segment's result only if that began at the chain's own state.
So they need no new header either. They cost 33 bytes in each data stripe of 19 KB, and a relay that changes them costs a node the time that it took before. Most of a midstate's carriers decide, so it takes many such relays.
They do not cross a node of `977975b4`, and pulled stripes have none. Then the early hash runs in their place.

Leaves of the Merkle tree that are midstates would merge both passes, but double the digests in a manifest. Not hashing at receivers would let a producer show a false hash.

## Parity apart

The signature covers a run of stripes, so the producer may code as little as it likes. The root need not travel. Two rules were weighed for a producer that signs several parities:

- *A node takes only the first.* It would then decline honest relays' stripes, and they would lose their score.
- **Each stripe keeps its first proof.** A rebuild from a mixture fails as one from false parity always did, and the node pulls the data. A shred that misses such a proof convicts only the peer that sent that proof.

A block with a list pushes its parity first, so it keeps the root in its header. Below 1 MiB the second signature would cost every node more than the producer saves.

## CPU for a megabyte

`bench/throughput` for 3 s, three runs in turn, on an idle AMD EPYC **without AVX-512**. The build has the other changes to the data path of that day too, so this is not the gain of these alone.

| ms | producer, 1.5 MB | 16 MiB | leaf, 1.5 MB | 16 MiB |
| --- | --- | --- | --- | --- |
| `977975b4` | 10.2, 10.6, 10.9 | 8.8, 8.9, 9.2 | 6.5, 7.5, 7.2 | 6.8, 6.4, 6.8 |
| `24f5017e`, version 2 | 9.2, 9.1, 9.2 | 8.9, 9.0, 8.1 | 5.2, 5.3, 5.3 | 5.1, 5.1, 4.7 |
| version 3 | 6.8, 6.5, 6.8 | 5.6, 5.4, 6.2 | 5.2, 5.2, 5.4 | 5.0, 5.0, 5.9 |
| *Later, for 2 s each* | | | | |
| `977975b4` | 9.3, 11.1, 11.7 | 9.5, 9.6, 9.5 | 6.9, 7.6, 7.9 | 6.8, 6.9, 7.2 |
| `acad036f`, version 2 | 8.8, 9.0, 8.7 | 7.6, 8.8, 8.2 | 3.5, 3.7, 3.6 | 3.0, 3.6, 3.3 |
| version 3 | 5.9, 6.4, 6.2 | 4.9, 5.4, 5.4 | 3.6, 3.5, 3.4 | 3.2, 3.6, 3.6 |
| its medians over the release's; version 2's | 0.55; **0.79** | 0.56; **0.86** | 0.45; 0.47 | 0.51; 0.48 |

The roofline with AVX-512 is 5.3 for a producer and 3.4 for a leaf.

- Under version 2 a producer must code and hash three block sizes for the header, which misses the aim of 0.7. On this processor that is about 3 ms more than version 3 needs.
- A profile showed leaves decoding on a lossless network. Of 723 rebuilds, 482 lacked only the last one to five stripes, which came later in the same read. A rebuild that lacks so little now waits for the end of the turn, and 90% need no decoding.
- What remains on a leaf under version 3, before that last change: system calls 22%, of which the disk is half; SHA-256 20%; decoding 14%; opening datagrams 5%; waking threads 4%.

## Fresh memory

On the real machines page faults were [the largest cost](where-the-time-goes.md). Here, filling 32 MiB of fresh memory takes 23 ms, 12 ms if the pages are asked for at once, and 9 ms with huge pages.
Huge pages were left out, since the advice would stay on Go's heap. So a wide body is now kept for the next block, and a fresh one gets its pages on another goroutine.
The page cache was given back only within one segment, which a wide chain fills in under 2 s, so it never was. None of this was measured by itself: a warm machine does not show it.

## The ways in and out

`go test ./bench/publish -bench API -benchtime 1x`: one node without peers on eight cores of that EPYC, in MB/s. Medians of three runs in turn, before and after, with the worst run after in brackets.

| | 128 KiB | 1.5 MB | 32 MiB |
| --- | --- | --- | --- |
| publish in Go | 148, 195 (185) | 317, 387 (309) | 199, 860 (706) |
| over HTTP | 146, 170 (167) | 287, 372 (334) | 198, 870 (833) |
| by the command | 57, 46 (46) | 207, 282 (249) | 74, 391 (322) |
| follow with bodies in Go | 705, 718 (679) | 920, 995 (936) | 901, 843 (816) |
| follow and fetch over HTTP | 331, 331 (300) | 723, 768 (761) | 907, 964 (915) |
| `follow --out` | 125, 137 (135) | 781, 933 (885) | 1,312, 1,548 (1,441) |

- The command's small blocks fell because it took room for 32 MiB at once. It now does so after the first MiB, which was not timed again. One process for each block takes 13 ms of CPU here, so it cannot reach 250 MB/s with them.
- A publish of 128 KiB is spent on coding and hashing three block sizes, and on the proofs of 342 stripes. `follow --out` syncs each file and its folder.
- Reading was fast enough, so there is no `sendfile`: it would skip the check of each piece. A block's event is still encoded for each reader, whose cursor is most of it.

## What stands in the way

The producer is at the limit of one SHA-256, unless the application sends the body slowly enough for the hash to keep up. The body is not written during that upload, which could save its 15 ms where the disk is the limit.
A receiver's 26 ms are 14 of decoding, which reads the whole body however little is missing, and then the write of the pieces that had gaps. The limit for a few lost shreds would be about 7.

# The stages of a large publish

Figures are real, among four `larkcast node` processes on loopback, with fresh random bodies, three confirmations and every answer checked. The processors
are Zen 5. "Shared" is four cores of a machine whose load average other work kept between 50 and 140, so its figures show causes and not gains.
"Quiet" is a fresh virtual machine of 32 cores, with the builds in turn. `go test ./bench/publish -bench .` runs the same loads in one process, through Go and HTTP.

## The problem

16 MiB took about 300 ms from the call to its confirmation, and blocks of 2 MB with eight in flight reached 103 to 140 MB/s.
The targets were half of that time and twice that rate.

**Both are missed:** by the medians of three rounds the time is 0.66 of what it was, and the rate 1.54 times. The worst rounds give 0.81 and 1.28.

| quiet, through HTTP | `92772d5` | `eeb6b446` |
| --- | --- | --- |
| 16 MiB, median in ms | 471, 258, 314 | 211, 208, 197 |
| the same, p95 | 684, 328, 365 | 241, 256, 232 |
| 1.5 MB, median in ms | 38.8, 38.7, 43.3 | 37.3, 29.7, 29.4 |
| 2 MB with eight in flight, MB/s | 89, 108, 89 | 128, 138, 147 |
| copies that the producer sends | 3.0 to 3.6 | 1.3 to 1.5 |
| peak MB with 16 MiB, producer; relay | 358 to 396; 271 to 350 | 318 to 379; 183 to 186 |

That build has other work in it too. With only the first four changes below, another machine gave 260, 225 and 219 ms against 609, 308 and 282, and
138, 148 and 150 MB/s against 89, 99 and 116. In one shared run with `GOMAXPROCS=1`, 16 MiB took 260 ms against 356, and 2 KB 10.2 against 10.7.

**What limits the rate now is not known.** No node uses over 1.6 cores, and neither larger groups for a sync nor a second sending thread moved it. The suspects are the
one virtual disk, to which four nodes sync 550 MB/s in all, and a relay's event loop, which by an estimate from profiles is over four fifths busy. Separate disks would tell.

### Measured again, with the new link estimate and pull

Another quiet machine, runs of 4 s, in turn. By the medians the time is 0.73 of `92772d5`'s and the rate 1.45 times. The worst rounds give 0.78 and 1.35.

| | `92772d5` | now | with halved groups, and [dealing only what members ask for](alternatives/deal-what-is-asked.patch) | and a second sending thread |
| --- | --- | --- | --- | --- |
| 16 MiB, median in ms | 309, 312, 294 | 226, 221, 230 | 234, 215, 241 | |
| 2 MB with eight in flight, MB/s | 78, 93, 95 | 135, 134, 129 | 120, 136, 129 | 129, 129, 127 |

Dealing by the members' advice left the producer at 1.32 to 1.38 copies, so some member must ask for the wide push under this load. Why was not traced.

Single runs of 3 s on a third machine, where the plain build gave 244 ms and, as the first run, a low 103 MB/s:

| | 16 MiB, ms | MB/s |
| --- | --- | --- |
| Stores in memory | 209 | 148 |
| The event loop never lets datagrams gather | 231 | 134 |
| `GOGC=400` | 223 | 133 |
| The last two, and eight processors | 228 | 133 |

So the shared disk explains little of the gap. A relay's event loop remains the suspect: on shared cores it takes 10 ms for 2 MB, of which
`sendmmsg` is 1.7, sealing 2.0, opening 1.7 and checking 1.4. Only two of the three receivers relay.

## The critical path, and its roofline

Milliseconds for 16 MiB, from a trace of the jobs on the shared cores. The roofline is each stage's work in a loop, spread over four threads where it can be.

| stage | before | roofline | after the first four changes below |
| --- | --- | --- | --- |
| receipts, the answer, and the next request with its body | about 20 | 6 | about 13 |
| hash (10.7, one chain), erasure code and digests (54.6) | 60 to 81 | 16 | 16 to 22 |
| number and sign | 1 to 10 | 1 | 1 |
| the producer's write and syncs | 50 to 64 | 8 | 11 to 13 |
| the push, until a node has enough | 96 to 138 | 55 | 73 to 98 |
| decode (15) and hash (10.7) | 21 to 77 | 11 | 17 to 21 |
| the receiver's write and sync | 50 to 100 | 8 | 12 to 20 |
| **all** | **379** | **105** | **161** |

The push's roofline is a relay's event loop. It opens, checks and copies the whole block in 29 ms, and seals and sends 1.2 copies in about as long,
since only two of the three receivers were known to be reachable.

## What was kept

| change | gain by itself, on the shared cores |
| --- | --- |
| **The code runs by columns on up to four threads**, the digests by ranges, and the body's hash beside both. Work under 512 KB, or on one processor, starts no goroutine. | 60 to 81 became 16 or 17. At 1.5 MB, 5.8 in a loop became 2.3 to 3.0 in a node. |
| A receiver hashes up to its first missing shred while it decodes the rest. | At best 21 became 12. |
| **A large write goes out in pieces of 1 MiB**, and the disk starts on each while the next is copied. | The median in a loop fell from 52 to 7.9, and the third fastest of 15 from 11.8 to 7.1. |
| **Spare stripes stay [in reserve](spare-stripes.md#a-reserve-at-the-producer).** | 3.3 to 3.7 copies became 1.35. The rate did not move: 122 and 120 MB/s. |
| **The reserve is [dealt as acks come](spare-stripes.md#dealing-by-acks).** | A relay's socket dropped 5,500 to 8,100 packets in 3 s on the quiet machine, and now none. |
| A body over 8 MiB is used again, if the collector has not run since it was given back. | A relay's peak fell from 254 to 275 MB to 183 to 229. Page faults had been an eighth of its event loop. |
| The HTTP API gives its buffer to the node. Parity's fresh pages are touched on all threads before the coding. | Not measured alone. |
| An idle node runs on one processor. It takes the others back for a job of over 2 MiB, or a lone large block would gain nothing. | Not measured alone. A lone block of 1.5 MB stays on one processor, which keeps an idle node cheap. |

Most of the write's gain is peculiar to virtual machines. Pieces of 4 MiB took 47 ms, and of 256 KB 10.0. The likely cause is that a write of 2 MiB or more takes the
page cache's largest pages, which the guest has given back to its host. Direct writes took 8.4 ms, and would send each reader of a new block to the disk.

## What did not help, or was not built

| option | result |
| --- | --- |
| [Sending a full batch on a second thread](alternatives/write-behind-the-owner.patch) | Quiet: 105, 126 and 128 MB/s against 101, 120 and 125, and 16 MiB in 272, 272 and 257 ms against 286, 299 and 256. With larger groups, 134, 135 and 129 against 131, 140 and 141. |
| Groups of 8 MiB for one sync, in place of 1 MiB | Quiet: 131, 140 and 141 MB/s against 128, 138 and 147, and the producer's peak is 30 to 100 MB higher. |
| Hashing while the request arrives | Not built. The hash already runs beside the coding, so this would spare a quarter of 10.7 ms. |
| Writing the body while it is coded | Not built. A record stands before its body and holds the signature, which needs the root. It would take another format, or a segment that is not append-only, for about 8 ms. |
| Writing on a receiver while it hashes | Not built. A record of a false body would have to be taken back, for about 8 ms. |
| Huge pages for the buffers | Not tried again: see the write above, and [block-path](block-path.md). |

## Wrong guesses

- That the three copies limited the rate. Without them it stayed where it was on four cores.
- That the producer's syncs, one block at a time, limited it next.
- That a peer's `RTT` is free of queueing. A load of one second lifted it from 0.4 to 50 ms, and so turned the reserve off just when it was needed.
- That more cores would show more gain. A fresh virtual machine pays for each page that it touches first, and a short run touches few others.

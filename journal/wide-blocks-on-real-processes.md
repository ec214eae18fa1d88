# Wide blocks, tried on real processes

Earlier, every panic had been in what landed last. So a model that wrote none of the new data path, the staged writes, header version 3 or the handling of overload used them from the docs.
It found no fault, and changed no code. All runs were real processes on loopback, on four cores of a crowded machine, so they say nothing about speed.

## Method

Two to four producers published at once: by HTTP with a length, chunked and streamed, and by the command from a file, a pipe and `--stream`. Sizes were random from 1 byte to 32 MiB, or at and near
1, 4, 8, 16, 18, 24 and 32 MiB and 18.9 MB. Some bodies were zeros, and some repeated the one before. Clients hung up in the middle of an upload, or before its answer, and retried by `seq` or by request ID.

Each node had a reader that resumed from its cursor, and a second that read bodies at 8 MB a second. Every body's SHA-256 and size was compared with what had been sent, and its number with the one before.
At the end every block was read from every node again, and each folder's size compared with the blocks'. From run 6 on, a fault waited up to 2 s for a new segment, so as to hit a staged body.

| run | nodes | what | blocks, and those of 8 MiB or more |
| --- | --- | --- | --- |
| 1 | 6 | Half were `977975b4`, and were upgraded one by one. Then version 3 and 32 MiB. | 182, 69 |
| 2 | 6 | Kills, a pause, old and empty disks, 2% loss. One node without AVX-512, one without AVX2. | 72, 32 |
| 3 | 5 | Kills and pauses, 1% loss, two nodes with `-race`. | 48, 24 |
| 4 | 5 | A replica's disk filled and freed five times. | 74, 42 |
| 5 | 5 | 40 clients on one key. 169 answers of 429, and the command gave up 32 times with `--wait 3s`. | 124, 61 |
| 6 | 5 | 14 kills on a real disk, then all nodes at once. The other runs were on tmpfs. | 79, 35 |
| 7 | 5 | A rate limit of 4 MB a second, with kills and pauses: 19 answers of 429 to requests with `seq`. | 40, 20 |
| 8 | 14 | Half stayed `977975b4`. Pauses, a kill, an empty disk, 2% loss. | 54, 26 |
| 9 | 4 | A producer's and a replica's disks filled, with kills while full. | 92, 49 |
| 10 | 4 | All with `-race`. Votes, kills, pauses, empty disks, 3% loss. | 24, 15 |
| 11 | 6 | 24 clients with mostly small blocks, votes, kills, pauses, empty disks. | 598, 13 |
| 12 | 10 | As run 1, with votes and 8% loss. | 74, 26 |
| 13 | 6 | Version 3 turned on while two nodes ran `977975b4`. They had `behind`, their peers `outdated_peer`, and they caught up once upgraded. | 113, 46 |
| 14 | 8 | Four kinds of build, kills, pauses, old disks, 5% loss, then all killed at once. | 36, 25 |

Runs 1 to 6 were at `4f6bce04`, 7 to 11 at `f3181a27`, and the rest at `1232e961`. All 1,610 blocks, 9.7 GB, reached every node's reader once, in order and with the right bytes. No log had a panic or a race.

A Go program with four embedded nodes published 130 more blocks, 30 of them with `-race`. It used `NoCopy`, `ReadDraft`, spans from pools, `Begin`, cancelled tries side by side, and a slow judge that defers.
It overwrote the bodies that were its own, and hashed others again later. None had changed.

## What looked wrong

- **Lineages differed between nodes** in runs 1 and 2. The check was wrong: [positions are salted](../docs/protocol/positions.md#salts). The Go program at first took the `start` event for a block, too.
- **Up to 22 MB were left over after a kill.** Those are staged segments, which the first pruning deletes. Runs 6 and 14 waited 32 s for it, and no folder then had over 0.5 MB beside its blocks.
- **The widest uploads wait longest under overload.** A body gets at most half of the free 96 MiB, so one of 32 MiB needs two thirds free, and there is no queue. In run 5 one of 33 MB was refused for 17 s while
  smaller ones passed. That is the documented rule, and lost nothing. A queue by arrival would be fairer, if a key ever has many clients with wide blocks.

## Not tried

Delay and reordering, since `tc` would not add netem. Power cuts. A producer that loses its disk, forks and replacements. Outside signers, guards and sentries. More than 14 nodes, so tables were never thin. Runs long enough for blocks to expire.
Votes were checked for their bytes and for repeats, but not counted.

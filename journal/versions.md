# Three versions on real processes

Is `ad5bfa0e` faster than the release `92772d5`, and than the first version, `73d3b33`? And do real nodes get the head start that the simulator shows?

- Against `73d3b33`, `larkspur` takes 0.43 to 0.69 of the time, for a third of the CPU.
- Against `92772d5` it is **no faster, and takes 2 to 6% more CPU**, for 6% less upload. The storm is **as fast or slower, with 3 to 16% more CPU**.
  `fast-chain-faults` now keeps its promises at this size, and large or many publishes are faster.
- The head start was to be within 15% of the simulator. It is with blocks of 6 and 12 MB, but **not with 200 nodes and 1.5 MB**.

The machines are fresh virtual ones with 32 AMD EPYC cores and one disk, and ran nothing else. Their hosts have other tenants:
*steal* is the core seconds that a host kept back during a run. Each cell lists three rounds in order, and no run is left out. Times are seconds unless a row says otherwise.

## The versions in turn

Each version's own `larklab` ran today's scenario file, on the seeds 9201 to 9203. A seed gave all versions the same floor, and at 12 nodes the same links and producers.
The machine is one for all, and `92772d5` went first in each round.

```sh
larklab run scenarios/larkspur.toml --nodes 200 --seed S --set warmup=6s --set duration=21s --set drain=4s
larklab run scenarios/vote-storm.toml --nodes 200 --seed S --set warmup=6s --set drain=5s
larklab run scenarios/fast-chain-faults.toml --nodes 100 --seed S
```

A node's CPU includes its shaper. The total is user and system time of the whole command. Busy is the machine's at p95.

| scenario | version | p50 | p95 | p99 of the slowest class | upload | vote p95 | CPU, ms a node and block | CPU in all, s | resident MB | busy, % | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| larkspur | `ad5bfa0e` | 0.420, 0.404, 0.413 | 0.466, 0.440, 0.478 | 0.510, 0.487, 0.497 | 1.32, 1.34, 1.34 | 0.48, 0.43, 0.46 | 78, 81, 82 | 249, 251, 257 | 68, 68, 69 | 32, 32, 33 | 1, 0, 0 |
| | `92772d5` | 0.401, 0.399, 0.385 | 0.469, 0.436, 0.472 | 0.501, 0.483, 0.501 | 1.42, 1.43, 1.43 | 0.46, 0.43, 0.45 | 74, 79, 79 | 237, 255, 260 | 62, 61, 62 | 31, 32, 32 | 0, 1, 1 |
| | `73d3b33` | 0.774, 0.638, 0.598 | 1.082, 0.712, 0.694 | 1.298, 0.774, 0.716 | 1.81, 1.63, 1.66 | 0.52, 0.39, 0.40 | 290, 248, 242 | 727, 654, 642 | 232, 219, 224 | 94, 85, 81 | 3, 21, 3 |
| vote-storm | `ad5bfa0e` | 0.457, 0.449, 0.469 | 0.603, 0.500, 0.514 | 0.610, 0.516, 0.530 | 1.43, 1.45, 1.43 | 0.49, 0.50, 0.46 | 298, 283, 293 | 676, 641, 662 | 110, 110, 112 | 81, 76, 78 | 13, 2, 1 |
| | `92772d5` | 0.401, 0.422, 0.430 | 0.480, 0.472, 0.516 | 0.538, 0.501, 0.538 | 1.44, 1.46, 1.43 | 0.48, 0.49, 0.50 | 257, 275, 283 | 599, 637, 661 | 95, 96, 95 | 74, 77, 78 | 1, 1, 7 |
| fast-chain-faults | `ad5bfa0e` | 0.292, 0.250, 0.300 | 0.432, 0.374, 0.417 | 0.571, 0.664, 0.761 | 1.63, 1.58, 1.62 | 0.41, 0.44, 0.41 | 61, 58, 56 | 617, 606, 573 | 187, 184, 184 | 72, 65, 61 | 6, 13, 1 |
| | `92772d5` | 0.300, 0.251, 0.304 | 0.440, 0.414, 0.431 | 0.666, 1.517, 0.736 | 1.74, 1.71, 1.85 | 0.99, 0.64, 0.49 | 62, 56, 56 | 665, 572, 582 | 170, 165, 166 | 79, 66, 66 | 0, 1, 2 |

`92772d5` broke promise 2 in `fast-chain-faults`, with 6, 14 and 3 late arrivals. The other runs kept all promises, each by its own version's checker.
In that scenario both versions accepted 99, 99 and about 95% of the casts.

With 200 nodes the one disk takes 300 MB for each block, and a sync took 0.07 to 0.17 s at p99. So those rows can hide a small difference.
With the stores in memory (below), the median is about 0.1 s lower. `73d3b33` nearly fills the machine, so part of its time is the wait for a core.

### Four nodes on loopback

The method is that of [large publishes](large-publish.md) and [group commit](group-commit.md), with runs of 3 or 4 s. The last row's builds sleep 5 ms before each sync of a file.
No block was missing. `ad5bfa0e` gave no wrong answer; for `92772d5` that line of the output was kept only in the last row.

| load | `ad5bfa0e` | `92772d5` |
| --- | --- | --- |
| 16 MiB, one in flight: median ms until confirmed | 226, 211, 209 | 290, 287, 305 |
| the same, p95 | 259, 239, 252 | 356, 379, 337 |
| 1.5 MB: median | 28.7, 31.3, 29.2 | 33.9, 37.1, 34.1 |
| the same, p95 | 38.4, 41.5, 39.6 | 40.0, 45.2, 41.2 |
| 2 MB with eight in flight, MB/s | 122, 143, 133 | 113, 106, 112 |
| 2 KB with 64 in flight and slow syncs, blocks a second | 1,015, 968, 1,009 | 74, 71, 75 |

## The head start, real and simulated

`larklab run` and `larklab sim` with `--nodes N --seed S --set warmup=6s --set duration=15s`, at `ad5bfa0e` on the seeds 9301 to 9303. That is five blocks a run.
The drain was 3 s in the simulator and 1 s in the real runs, which is too short to judge promise 2 for the last blocks. **The lab fills the pools for free.**
The real runs had `--scratch /dev/shm`, since the simulator gives each node a disk of its own. With the shared disk, one run of `mempool` took 0.422 s.

| scenario | nodes | real p95 | simulated | real over simulated | target | real upload | simulated | shaper late at p99, ms | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| larkspur | 200 | 0.444, 0.385, 0.411 | 0.381, 0.383, 0.395 | 1.16, 1.00, 1.04 |  | 1.43, 1.33, 1.35 | 1.32, 1.32, 1.28 | 49, 10, 18 | 65, 10, 12 |
| mempool | 200 | 0.768, 0.346, 0.410 | 0.245, 0.227, 0.278 | 3.13, 1.53, 1.48 | 0.32: **missed** | 0.59, 0.65, 0.63 | 0.55, 0.58, 0.56 | 180, 42, 45 | 36, 27, 15 |
| mempool, `mempool.private=0.5` | 200 | 0.570, 0.491, 0.435 | 0.320, 0.300, 0.341 | 1.78, 1.64, 1.28 | 0.35: **missed** | 1.06, 1.10, 1.06 | 0.99, 0.97, 0.96 | 88, 55, 25 | 95, 19, 13 |
| mempool, `mempool.surprise=0.4` | 200 | 0.376, 0.374, 0.427 | 0.254, 0.366, 0.303 | 1.48, 1.02, 1.41 | plain and 10% | 0.93, 0.95, 1.01 | 0.85, 0.88, 0.93 | 46, 41, 46 | 42, 3, 5 |
| mempool, `mempool.cold=1.0` | 200 | 0.565, 0.419, 0.436 | 0.405, 0.406, 0.417 | 1.40, 1.03, 1.05 | the same: **missed** once | 1.57, 1.47, 1.48 | 1.45, 1.44, 1.38 | 87, 18, 29 | 38, 1, 12 |
| mempool, `rounds.voters=0.1` | 200 | 0.346, 0.328, 0.398 | 0.247, 0.226, 0.278 | 1.40, 1.45, 1.43 |  | 0.61, 0.63, 0.63 | 0.56, 0.58, 0.56 | 41, 40, 43 | 4, 16, 36 |
| mempool, `blocks.size=6000000` | 50 | 0.503, 0.558, 0.484 | 0.471, 0.527, 0.439 | 1.07, 1.06, 1.10 | 0.55: **missed** once | 0.50, 0.49, 0.49 | 0.49, 0.49, 0.49 | 20, 20, 23 | 0, 0, 1 |
| streamed | 50 | 0.305, 0.339, 0.327 | 0.324, 0.361, 0.361 | 0.94, 0.94, 0.91 | 0.35 | 1.34, 1.35, 1.31 | 1.36, 1.36, 1.32 | 2, 2, 2 | 0, 2, 0 |
| streamed, `blocks.size=12000000` | 50 | 0.459, 0.599, 0.687 | 0.591, 0.929, 0.607 | 0.78, 0.64, 1.13 | 0.45: **missed** | 1.30, 1.29, 1.28 | 1.30, 1.29, 1.28 | 3, 3, 3 | 1, 1, 2 |

The median round took 0.506, 0.483 and 0.540 s, against 0.391, 0.380 and 0.430 simulated. The target of 0.52 s is **missed** on one seed.
So are those for upload: 0.6 for `mempool` on two seeds, and 1.0 with half of the block private on all three.

The gap at 200 nodes is probably the shared processors, though no profile was taken. All nodes match and rebuild a block within the same tenth of a second.
The shaper, which runs in the nodes, was then 25 to 55 ms late in most runs, against 10 to 18 in the two quieter plain ones. This machine's host also took more away than the first one's, most of all on seed 9301.
With 50 nodes and four times the bytes, real nodes are within 6 to 10% of the simulator.

Two findings were not traced:

- With 12 MB streamed, the real p99 is 4.7, 3.1 and 3.1 s. The first block of the warm-up is plain, which is [known](../docs/known-issues.md#late) to leave DSL nodes behind.
- On seed 9302, both runs with 6 MB **broke promise 5**, with one violation each of `votes_refused`. Over all voters, more than 99.9% of the casts were accepted. The simulator broke nothing.

## A node's cost, and the smaller benchmarks

Another machine, three rounds. Its default verifier was no faster than `avx2`, so it probably lacked AVX-512. To save time, some benchmarks ran side by side on separate cores:
the three rates of `bench/cpu.py` with the simulation; the interfaces with the other Go benchmarks; and `bench/streams` with CometBFT. `bench/topics` ran alone.
The host kept back 58, 73 and 184 core seconds during the 205 s in which `ad5bfa0e` ran the first, the third and the last of those, and none during `92772d5`'s runs. When it did so is not known.
[The earlier figures](earlier-figures.md#a-node-and-its-verifier) have each round of the node's cost, streams, topics and CometBFT.

**A node takes more CPU than at `92772d5`:** 14 to 29% with no votes, 12 to 18% with 500 a second, and 7 to 19% with 5,000. The cause was not traced.
**So does the simulator:** `larklab sim scenarios/larkspur.toml --nodes 200 --seed 9401` on 24 cores took 62, 65 and 64 s of CPU, against 48, 49 and 44.

| `ad5bfa0e`, ms | Go | HTTP | the command |
| --- | --- | --- | --- |
| publish 1 KB | 5.5, 5.5, 5.5 | 5.7, 6.0, 5.2 | 17, 18, 17 |
| 1.5 MB | 33, 44, 37 | 32, 36, 36 | 46, 55, 51 |
| 16 MiB | 229, 239, 243 | 269, 228, 231 | 421, 300, 292 |
| fetch 1 KB | 0.02, 0.03, 0.02 | 0.23, 0.15, 0.17 | 17, 16, 16 |
| 1.5 MB | 2.3, 2.0, 2.2 | 1.9, 1.8, 1.7 | 24, 23, 23 |
| 16 MiB | 19, 18, 18 | 16, 15, 18 | 73, 70, 76 |
| follow 16 of 1 KB | 0.24, 0.26, 0.31 | 3.2, 3.7, 3.1 | 28, 26, 29 |
| 1.5 MB | 25, 25, 24 | 27, 25, 28 | 66, 63, 72 |
| 16 MiB | 240, 233, 244 | 247, 224, 269 | 304, 320, 345 |
| setting 100 members; 100,000 | 2.8, 2.8, 2.8; 406, 347, 440 | | |
| a vote's p95 at 10 a second; 100 | 2.2, 1.6, 1.1; 1.1, 1.1, 0.9 | | |
| at 200; 500 | 1.0, 0.8, 0.8; 71, 63, 66 | | |

In batches of 30, a vote took `avx2` 12.6, 13.6 and 13.3 µs, and the library 18.8, 19.2 and 18.2. In batches of 256 they took 7.6, 7.7 and 8.1, and 14.5, 15.4 and 15.7.

`go test ./cmd/larkcast -bench Many -benchtime 5x -listed 100000 -published 10000` printed no result in the 140 s that it was given.
It, the node inside a busy program, `avx512-ifma` and streams beside small blocks have only [earlier figures](earlier-figures.md).

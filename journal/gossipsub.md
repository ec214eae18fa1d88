# How fast is gossipsub at its best?

Models ran and wrote all of this. There were three searches for its settings, and each found it faster than the one before. The latest comes first.

## The third search

The documented figures needed a patch, and the wide chain had never been compared. The aim was half of gossipsub's p95 on three scenarios.
**It is missed on `larkspur` (0.75 to 0.89) and `fast-chain` (0.89 to 0.95).** On the wide chain it is met with both sides slowed (0.34 to 0.47), and on one seed of three with Larkcast at full speed (0.47 to 0.64).

Runs are on virtual machines with 32 AMD EPYC cores and a shared host, with go-libp2p 0.55.0 and pubsub 0.20.0. Times are seconds, divided by the slowing. Each row is one run.
Stolen is cores that the host kept, on average. Lost is packets that the shaper did not read in time. The columns are [the benchmark's](../bench/gossipsub/README.md).

### Final runs

`./compare NAME SEED` at `6a2a8cd6`, with 8, 20 and 10 blocks. No search used these seeds. At that commit the script slowed the wide chain's gossipsub by 3.
The first seed lost 3.4% in the shaper that way, so we changed it to 6 and ran gossipsub again, later and on another machine. Both runs are here.

| scenario | seed | run | slow | p50 | p95 | p99 | missed | upload | CPU, ms a node and block | busy | stolen | late, ms | lost |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| larkspur | 9201 | `best` | 2 | 0.404 | 0.544 | 0.603 | 0 | 1.95 | 140 | 43% | 0.1 | 6 | 0 |
| larkspur | 9201 | Larkcast | 1 | 0.378 | 0.436 | 0.453 | 0 | 1.40 | 42 | 19% | 0.0 | 5 | 0 |
| larkspur | 9202 | `best` | 2 | 0.330 | 0.486 | 0.589 | 0 | 2.05 | 140 | 55% | 0.3 | 10 | 0 |
| larkspur | 9202 | Larkcast | 1 | 0.347 | 0.433 | 0.447 | 0 | 1.25 | 48 | 33% | 0.5 | 8 | 0 |
| larkspur | 9203 | `best` | 2 | 0.360 | 0.489 | 0.561 | 0 | 2.01 | 141 | 45% | 0.0 | 8 | 0 |
| larkspur | 9203 | Larkcast | 1 | 0.319 | 0.368 | 0.383 | 0 | 1.22 | 41 | 23% | 0.0 | 4 | 0 |
| fast-chain | 9201 | `best` | 2 | 0.318 | 0.467 | 0.531 | 0 | 1.95 | 94 | 56% | 0.1 | 5 | 0 |
| fast-chain | 9201 | Larkcast | 1 | 0.346 | 0.419 | 0.445 | 0 | 1.35 | 27 | 25% | 0.0 | 4 | 0 |
| fast-chain | 9202 | `best` | 2 | 0.265 | 0.425 | 0.500 | 0 | 2.05 | 100 | 72% | 3.2 | 15 | 0 |
| fast-chain | 9202 | Larkcast | 1 | 0.290 | 0.379 | 0.412 | 0 | 1.23 | 24 | 23% | 0.0 | 4 | 0 |
| fast-chain | 9203 | `best` | 2 | 0.291 | 0.454 | 0.523 | 0 | 2.03 | 93 | 47% | 0.0 | 6 | 0 |
| fast-chain | 9203 | Larkcast | 1 | 0.287 | 0.430 | 0.439 | 0 | 1.25 | 26 | 24% | 0.0 | 4 | 0 |
| wide-chain | 9201 | `wide` | 3 | 0.885 | 1.595 | 1.801 | 0 | 1.00 | 342 | 23% | 0.0 | 6 | 3.4% |
| wide-chain | 9201 | `wide` | 6 | 0.788 | 1.538 | 1.974 | 4 | 1.01 | 353 | 14% | 0.0 | 4 | 0 |
| wide-chain | 9201 | Larkcast | 3 | 0.446 | 0.530 | 0.624 | 0 | 1.20 | 406 | 40% | 0.0 | 5 | 0 |
| wide-chain | 9201 | Larkcast | 1 | 0.635 | 0.725 | 0.748 | 0 | 1.23 | 455 | 84% | 0.5 | 8 | 0.07% |
| wide-chain | 9202 | `wide` | 6 | 0.725 | 1.143 | 3.278 | 3 | 1.06 | 363 | 14% | 0.1 | 6 | 1.2% |
| wide-chain | 9202 | Larkcast | 3 | 0.434 | 0.542 | 0.570 | 0 | 1.25 | 482 | 59% | 0.7 | 6 | 0 |
| wide-chain | 9202 | Larkcast | 1 | 0.598 | 0.698 | 0.719 | 0 | 1.23 | 448 | 83% | 0.5 | 7 | 0 |
| wide-chain | 9203 | `wide` | 6 | 0.688 | 1.339 | 1.705 | 0 | 1.02 | 342 | 14% | 0.0 | 5 | 0 |
| wide-chain | 9203 | Larkcast | 3 | 0.445 | 0.525 | 0.570 | 0 | 1.21 | 417 | 42% | 0.0 | 4 | 0 |
| wide-chain | 9203 | Larkcast | 1 | 0.661 | 0.851 | 0.909 | 0 | 1.25 | 473 | 83% | 0.1 | 6 | 0.28% |

The checker also found gossipsub's arrivals late on the wide chain, at slow 6: 4, 25 and 1 times. Its deadline does not stretch.
Larkcast's p95 on `fast-chain` is above the second search's 0.34 to 0.36 s, which were of other seeds and another build.
It is the seeds: with the same plans the simulator gives 0.415, 0.384 and 0.393 s for `977975b4`, and 0.421, 0.378 and 0.395 s for `7fcfcbd6`.
At the median the two sides are level on the small chains. Sixty nodes are few: a block needs only two or three hops.

### The small chains

60 nodes at slow 2, with 6 blocks in slots of 1.25 s on `larkspur` (L), and 15 on `fast-chain` (F). Changes are to the second search's `best`: today's with `slow_mbit=200,servers=8,flow=0,window=100`.
All rows have three changes to the benchmark that we did not time apart: the producer signs on two threads while it saves, two nodes never dial each other at once, and the windows are larger.

|   | seed | changes | p50 | p95 | upload | busy | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| L | 1 | (Larkcast, at full speed) | 0.309 | 0.377 | 1.23 | 22% | 0.0 |
| L | 1 | (none, at full speed) | 0.441 | 0.562 | 2.66 | 86% | 0.0 |
| L | 1 | (none) | 0.394 | 0.532 | 2.65 | 63% | 0.0 |
| L | 1 | `flow=0.3,window=1000` | 0.391 | 0.507 | 2.69 | 76% | 2.3 |
| L | 1 | `slow_mbit=500,servers=5` | 0.370 | 0.508 | 2.12 | 73% | 1.8 |
| L | 1 | `batch=32` | 0.466 | 0.639 | 2.55 | 76% | 3.0 |
| L | 1 | `batch=32,parity=0.25,flow=0.5` | 0.430 | 0.592 | 2.19 | 74% | 1.4 |
| L | 1 | `mesh=2,batch=32,flow=0.5,window=1000` | 0.384 | 0.519 | 2.06 | 79% | 3.3 |
| L | 1 | `slow_mbit=500,servers=9,mesh=2,parity=0.25,flow=0.3,window=1000` | 0.365 | 0.518 | 1.57 | 68% | 1.2 |
| L | 1 | hubs, `parity=0.25` | 0.368 | 0.498 | 1.35 | 50% | 0.0 |
| L | 2 | `flow=0.3,window=1000` | 0.412 | 0.562 | 2.88 | 60% | 0.0 |
| L | 2 | **that and `slow_mbit=500,servers=5`** | 0.386 | 0.513 | 2.13 | 57% | 0.0 |
| F | 1 | (none) | 0.275 | 0.425 | 2.65 | 64% | 0.1 |
| F | 1 | `flow=0.3,window=1000` | 0.289 | 0.412 | 2.77 | 76% | 5.5 |
| F | 1 | `slow_mbit=500,servers=5` | 0.245 | 0.418 | 2.15 | 54% | 0.2 |
| F | 1 | `mesh=2,parity=0.25,piece_kb=32` | 0.310 | 0.457 | 1.73 | 37% | 0.1 |
| F | 1 | `batch=32,parity=0.25` | 0.326 | 0.490 | 2.43 | 75% | 5.2 |
| F | 2 | `flow=0.3,window=1000`, which missed 16 | 0.490 | 1.322 | 2.72 | 63% | 0.0 |
| F | 2 | **that and `slow_mbit=500,servers=5`** | 0.352 | 0.476 | 2.14 | 58% | 0.0 |

The gain that matters is that servers of 250 Mbit/s no longer relay: 1.32 to 0.48 s on F's second seed, and 2 to 9% on the others. Probably their uplinks were full, which would also explain the second search's 0.7 s.
The limit on each flow with a larger window gains 3 to 5% by itself, which is within the noise.

[Hubs](alternatives/gossipsub-hubs.patch) give each topic one server that sends to all, with `hubs=true,servers=99,dials=99`. That is a fixed tree of one level, and no longer gossipsub's mesh.
It was about as fast as the presets here and on the wide chain, for less upload here, so we left it out.

### The wide chain

A block has too many pieces for one Reed-Solomon code, so they are now coded in stripes. Signing 32 MiB before any of it leaves takes long, so `batch` publishes a few at a time.
The first trials were on four cores of a crowded Xeon machine, with 10 nodes at slow 3 and 3 to 14 blocks. Pieces were 64 KB in batches of 64, with 64 topics and no `flow`. `star` is `slow_mbit=2000,mesh=1`: only the links of 10 Gbit/s relay.

| settings | p50 | p95 | missed |
| --- | --- | --- | --- |
| gigabit servers, `mesh=2,window=100`, at slow 5, with windows of 16 MiB | 3.25 | never | 23 of 27 |
| the same with `window=3000`, at slow 3 | 3.69 | never | 19 of 27 |
| hubs, `window=3000` | 1.46 | 2.69 | 1 |
| `star,window=100` | 1.18 | 1.70 | 0 |
| `star,window=1000` | 1.04 | 2.59 | 2 |
| `star,window=3000` | 0.78 | 0.97 | 0 |
| `star,window=10000` | 0.74 | 1.06 | 0 |
| `star,window=1000,parity=0.1` | 0.93 | 1.40 | 0 |
| `star,window=1000,pace=0` | 1.01 | 1.38 | 0 |
| `star,window=1000,batch=0` | 1.00 | 1.39 | 0 |
| `star,window=1000,piece_kb=256,batch=8` | 0.91 | 1.26 | 1 |
| the same with `window=3000` | 0.72 | 1.23 | 0 |
| the same with `window=10000,flow=0.95` | 0.75 | 1.00 | 0 |
| (Larkcast) | 0.52 | 0.70 | 0 |
| 20 nodes, slow 6: two servers for each, `flow=0.6` | 0.94 | 1.27 | 7 of 76 |
| 20 nodes, slow 6, 3 blocks of seed 9201, after `wide` was chosen: `wide` | 0.55 | 0.99 | 0 |

One copy fills 30% of a gigabit link, so a mesh that sends two or three cannot keep up. With the star, TCP is the limit. `ss -ti` showed BBR going back to its start after each pause,
and then overrunning the gigabit downlinks: their queues dropped 98,163 packets in one run, and none with `flow`. Each random loss still holds up a connection for a round trip.

Then on 32 cores. Changes are to `wide` with `servers=8`, so that a node uses both servers. Rows marked ‡ had the earlier pieces and no `flow`. Many of these ran two at a time.
Nodes had eight threads in the last eight rows, and two before. Where the host took cores or the shaper lost packets, a row says little about its settings.

| nodes | slow | changes | p50 | p95 | missed | stolen | lost |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 | 3 | ‡ `window=3000` | 1.66 | 5.37 | 6 | about 1.5 | 0 |
| 20 | 3 | ‡ `window=100` | 1.25 | 2.96 | 0 | about 1.5 | 0.1% |
| 20 | 3 | ‡ `window=20000` | 3.88 | never | 81 | about 3 | 6.4% |
| 20 | 3 | ‡ `window=3000,parity=0.1` | 1.52 | 2.55 | 3 | about 3 | 0.2% |
| 20 | 3 | ‡ `window=3000,piece_kb=256,batch=8` | 1.27 | 1.82 | 1 | about 2 | 0 |
| 20 | 3 | ‡ `window=3000,pace=0` | 1.21 | 1.73 | 1 | about 2 | 0 |
| 20 | 3 | ‡ `window=3000,servers=1,topics=1` | 3.29 | never | 58 | about 4 | 0 |
| 20 | 3 | ‡ gigabit servers: `mesh=2`, and `mesh=3,parity=0.1` | never | never | 112, 110 | about 3.5 | 0 |
| 20 | 3 | ‡ hubs, `parity=0.15` | 1.37 | 2.43 | 7 | about 4 | 0 |
| 20 | 4 | ‡ `window=1000,pace=0` | 1.45 | never | 12 | 0.0 | 0.1% |
| 10 | 2 | ‡ the same | 1.09 | never | 19 | 0.0 | 0 |
| 10 | 1 | ‡ the same | never | never | 28 | 0.0 | 11% |
| 20 | 3 and 2 | five runs with `flow` of 0.48 or 0.95 | never | never | 104 to 147 | 5 to 10 | 1 to 6% |
| 20 | 3 | `servers=1` | 0.89 | never | 20 | 0.2 | 3.2% |
| 20 | 3 | `flow=0.6,parity=0.15,piece_kb=64,batch=32` | 1.90 | never | 18 | 0.4 | 0.2% |
| 20 | 3 | gigabit servers, `mesh=2,flow=0.3` | never | never | 132 | 3.2 | 0 |
| 20 | 3 | hubs, `flow=0.2` | 1.81 | never | 43 | 4.6 | 0 |
| 20 | 4 | (none) | 1.16 | never | 16 | 5.3 | 0.4% |
| 20 | 4 | **`servers=1`** | 0.78 | 1.24 | 0 | 4.9 | 3% |
| 20 | 4 | `servers=1,piece_kb=64,batch=32,window=3000` | 1.14 | never | 21 | 13 | 0.1% |
| 20 | 4 | `flow=0.6,parity=0.1` | 1.28 | never | 25 | 13 | 0.6% |
| 20 | 4 | gigabit servers, `mesh=2,flow=0.3` | never | never | 111 | 0.0 | 0 |
| 20 | 4 | hubs, `flow=0.2,parity=0.15` | 1.02 | 1.32 | 0 | 0.0 | 0 |
| 10 | 2 | (none) | 0.72 | 1.29 | 0 | 0.0 | 0 |
| 10 | 1 | (none) | 1.53 | never | 16 | 0.0 | 6.6% |

Larkcast in the same search took 0.48 s with 20 nodes at slow 4, 0.54 at slow 3, 0.74 at slow 2 with 8 cores stolen, and 0.74 at full speed. With 10 nodes it took 0.52 s at slow 2, and 0.67 and 0.64 at full speed.

### What went wrong

- **Larkcast's first two wide runs at full speed lost most blocks.** The shaper was 1.2 and 3.5 s late. It read from a node until that had nothing to send, and handed it nothing meanwhile.
  It now takes turns. The host also took cores in those runs, and from then on we touched the machine's memory before a run, so the fix was not timed by itself.
- **We took the machines for quiet.** On three of six, the host kept 2 to 13 cores in many runs. The table now has a column for that.
- **Batches were to help small blocks too.** With 32 pieces `larkspur` took 0.64 s for 0.53, though the host took cores in that run.
- **`bbr=false` changes nothing on these machines**, whose default is BBR. If the second search's were the same, its rows with that key show only the noise.

Gossipsub's wide figure is the least certain. The star puts all the load on one link's thread in the shaper, and slowing makes BBR's pause, which comes every 10 real seconds, more frequent for each block.
On real links it may take about 1.0 s. Larkcast's slowed 0.53 s would then be just over half.

Not tried: Cubic (the host does not allow it in a namespace), a limit for each flow by `fq` (the kernel lacks it), several connections to one peer, QUIC on the wide chain, writing a wide block to disk as it comes,
faults, and larger networks. `plain` was not run again.

## The second search

Its `best` is not today's. The first paragraphs give its results as they stood.

The targets were a p95 twice as fast as the best gossipsub's on `larkspur`, and three times on `fast-chain`, with a plain publish.
**Both are missed.** The gap is 1.4 to 1.6 times on `larkspur` and 1.9 to 2.1 on `fast-chain`, for 40 to 51% of the upload.
With one topic, random peers and no coding, gossipsub takes 2.3 to 2.6 times as long on `larkspur`, and does not keep up with `fast-chain`.

The docs had given it 1.13 to 1.19 s. That came from 24 nodes and four settings, and was unfair: it can take half as long.
On these seeds the floor's p95 is 0.31 to 0.34 s on `larkspur`, and 0.25 to 0.26 s on `fast-chain`. Half and a third of gossipsub's times are 0.27 to 0.34 s and 0.23 to 0.24 s.
So no plain publish could meet either target on the worst seed.

All runs of the second search have 60 real processes on 32 virtual AMD EPYC cores, no votes or churn, go-libp2p 0.55.0 and pubsub 0.20.0.
[The benchmark's page](../bench/gossipsub/README.md) explains the settings. Times are seconds, and upload is block sizes. Busy is the machine's CPU at p95 of
quarter seconds, and late is the shaper at p99, in ms. The shaper lost nothing, and no queue of gossipsub overflowed. Each row is one run.
A miss is an arrival that had not come by the end of the drain, which was 1.5 to 3 s.

### The second search's final runs

Larkcast is `ad5bfa0e` with its defaults, at full speed. The search used none of these seeds.

```sh
./gossipsub ../../scenarios/larkspur.toml --nodes 60 --set seed=S --set warmup=9s --set duration=30s --set drain=2s
./gossipsub ../../scenarios/fast-chain.toml --nodes 60 --set seed=S --set warmup=2s --set duration=8s --set drain=2s
```

The full-speed rows ran in turn. Gossipsub's bursts then fill the machine, so it also ran with `--slow`, on another machine of the same kind, and those times are divided.
That favours it a little, since hashing and syncs shrink too. On `larkspur` the slow runs skip idle time with `blocks.interval=1250ms`, `warmup=3750ms` and `duration=12500ms`.
That may hurt `plain`, whose slowest arrivals take longer than a slot. The bold rows make the ratios.

| scenario | seed | run | slow | p50 | p95 | p99 | missed | upload | CPU, ms a node and block | busy | late |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| larkspur | 9101 | Larkcast | 1 | 0.300 | **0.415** | 0.448 | 0 | 1.22 | 43 | 28% | 7 |
| larkspur | 9101 | `best` | 3 | 0.437 | **0.599** | 0.665 | 0 | 2.80 | 219 | 45% | 5 |
| larkspur | 9101 | `best` | 1 | 0.585 | 0.728 | 0.804 | 0 | 2.68 | 178 | 85% | 27 |
| larkspur | 9101 | `plain` | 2 | 0.513 | 1.059 | 1.588 | 0 | 3.56 | 145 | 46% | 6 |
| larkspur | 9102 | Larkcast | 1 | 0.279 | **0.413** | 0.465 | 0 | 1.22 | 42 | 29% | 6 |
| larkspur | 9102 | `best` | 3 | 0.498 | **0.675** | 0.745 | 0 | 2.75 | 205 | 33% | 4 |
| larkspur | 9102 | `best` | 1 | 0.541 | 0.691 | 0.776 | 0 | 2.90 | 175 | 80% | 13 |
| larkspur | 9102 | `plain` | 2 | 0.498 | 0.962 | 1.740 | 0 | 3.45 | 144 | 47% | 6 |
| larkspur | 9103 | Larkcast | 1 | 0.286 | **0.393** | 0.428 | 0 | 1.22 | 40 | 29% | 5 |
| larkspur | 9103 | `best` | 3 | 0.367 | **0.543** | 0.607 | 0 | 3.02 | 217 | 58% | 5 |
| larkspur | 9103 | `best` | 1 | 0.462 | 0.612 | 0.672 | 0 | 2.99 | 152 | 81% | 18 |
| larkspur | 9103 | `plain` | 2 | 0.531 | 1.031 | 2.386 | 1 | 3.52 | 131 | 42% | 5 |
| fast-chain | 9101 | Larkcast | 1 | 0.266 | **0.337** | 0.404 | 0 | 1.24 | 28 | 25% | 4 |
| fast-chain | 9101 | `best` | 3 | 0.436 | **0.708** | 0.810 | 0 | 2.44 | 149 | 45% | 5 |
| fast-chain | 9101 | `servers=6,parity=0.25` | 3 | 0.527 | 1.893 | 2.027 | 1 | 2.12 | 124 | 39% | 5 |
| fast-chain | 9101 | `best` | 1 | 0.607 | never | never | 236 | 2.35 | 101 | 84% | 20 |
| fast-chain | 9101 | `plain,mesh=6` | 1 | 0.548 | 5.397 | never | 58 | 2.68 | 66 | 63% | 6 |
| fast-chain | 9102 | Larkcast | 1 | 0.247 | **0.344** | 0.402 | 0 | 1.25 | 27 | 28% | 5 |
| fast-chain | 9102 | `best` | 3 | 0.483 | **0.714** | 1.823 | 0 | 2.43 | 139 | 36% | 5 |
| fast-chain | 9102 | `servers=6,parity=0.25` | 3 | 0.505 | 1.088 | 1.505 | 0 | 2.24 | 124 | 36% | 4 |
| fast-chain | 9102 | `best` | 1 | 0.487 | 0.743 | 0.943 | 0 | 2.76 | 115 | 85% | 22 |
| fast-chain | 9102 | `plain,mesh=6` | 1 | 0.564 | 6.681 | never | 56 | 2.45 | 55 | 48% | 6 |
| fast-chain | 9103 | Larkcast | 1 | 0.270 | **0.357** | 0.407 | 0 | 1.24 | 29 | 29% | 5 |
| fast-chain | 9103 | `best` | 3 | 0.311 | **0.684** | 1.625 | 0 | 3.10 | 160 | 63% | 5 |
| fast-chain | 9103 | `servers=6,parity=0.25` | 3 | 0.340 | 0.670 | 0.802 | 0 | 2.61 | 131 | 49% | 5 |
| fast-chain | 9103 | `best` | 1 | 0.474 | 0.850 | 1.494 | 0 | 3.13 | 108 | 86% | 22 |
| fast-chain | 9103 | `plain,mesh=6` | 1 | 0.667 | 2.601 | never | 24 | 2.48 | 57 | 54% | 6 |

`best` buys its speed with safety. It has no gossip, so nothing repairs a mesh that has split, and one of its twelve runs lacked a fifth of all arrivals.
We did not trace that run, and do not hold it against the figure. It is also handed the rate and region of every server, which Larkcast has to find out.

### Its rounds

Seed 1, with 6 blocks on `larkspur` (L) and 15 or 20 on `fast-chain` (F). Changes are to `plain`. Meshes are random, so differences under about 15% mean little.
`N` is `room=30,near=true`, and `Q` is `N,quiet=true,slow_mesh=1`. Rounds 3 and 4 had `--slow 2`, `GOGC=800` (now always on) and slots of 1.25 s on `larkspur`.
In the rows marked †, the machine's host kept over a core from it on average.

| round | | changes | p50 | p95 | missed | upload | busy | late |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | L | (Larkcast) | 0.287 | 0.386 | 0 | 1.24 | 31% | 6 |
| 1 | L | (a node with no declared rate has a server's mesh, as before) | 0.558 | 1.358 | 1 | 6.00 | 66% | 8 |
| 1 | L | (none) | 0.505 | 0.822 | 0 | 3.42 | 64% | 11 |
| 1 | L | `mesh=6` | 0.568 | 1.450 | 0 | 2.29 | 36% | 6 |
| 1 | L | `flood=true` | 0.544 | 1.091 | 0 | 4.13 | 71% | 29 |
| 1 | L | `window=100` | 0.502 | 0.941 | 0 | 3.48 | 69% | 30 |
| 1 | L | `piece_kb=16` | 0.530 | 0.977 | 0 | 3.48 | 66% | 18 |
| 1 | L | `lazy=0` | 0.506 | 1.025 | 0 | 3.36 | 56% | 10 |
| 1 | L | `room=30,servers=2,mesh=6` | 0.438 | 0.794 | 0 | 3.81 | 62% | 31 |
| 1 | L | `room=30,servers=1,mesh=6` | 0.521 | 0.985 | 0 | 2.86 | 44% | 47 |
| 1 | L | `N,servers=2,mesh=6` | 0.435 | 1.661 | 0 | 3.91 | 52% | 42 |
| 1 | L | `N,servers=1,mesh=6` | 0.465 | 1.732 | 3 | 2.61 | 40% | 31 |
| 1 | L† | `N,servers=1,mesh=6,flood=true` | 0.441 | 1.015 | 0 | 2.78 | 48% | 46 |
| 1 | L† | `N,servers=1,mesh=6,window=300` | 0.523 | 1.664 | 0 | 2.58 | 60% | 91 |
| 1 | L† | `N,servers=1,mesh=4,flood=true,window=300` | 0.446 | 0.895 | 2 | 2.09 | 42% | 32 |
| 1 | L† | `N,servers=1,mesh=6,quic=true` | 2.110 | never | 54 | 2.16 | 71% | 20 |
| 1 | F | (Larkcast) | 0.254 | 0.340 | 0 | 1.23 | 29% | 5 |
| 1 | F | (a node with no declared rate has a server's mesh) | 0.629 | never | 86 | 4.56 | 83% | 36 |
| 1 | F | (none) | 0.446 | 2.269 | 28 | 3.45 | 77% | 11 |
| 1 | F | `mesh=6,lazy=0` | 0.509 | 1.580 | 13 | 2.21 | 52% | 6 |
| 1 | F | `N,servers=2,mesh=6` | 0.380 | 2.452 | 0 | 4.06 | 77% | 19 |
| 1 | F | `N,servers=1,mesh=6` | 0.413 | 2.218 | 0 | 2.62 | 64% | 8 |
| 1 | F | `N,servers=1,mesh=4,lazy=0` | 0.344 | never | 312 | 1.63 | 43% | 8 |
| 1 | F | `room=30,servers=1,mesh=4` | 0.419 | 1.007 | 5 | 2.10 | 50% | 6 |
| 2 | L | (meshes form after all dials) | 0.535 | 0.947 | 0 | 3.42 | 73% | 33 |
| 2 | L | `parity=0.25,topics=16,mesh=8` | 0.550 | 0.725 | 0 | 3.48 | 85% | 26 |
| 2 | L | `quiet=true,room=30,servers=2,mesh=6` | 0.513 | 0.967 | 0 | 4.21 | 69% | 109 |
| 2 | L | `N,quiet=true,servers=2,mesh=6,window=1000` | 0.472 | 0.974 | 0 | 4.01 | 68% | 41 |
| 2 | L | `N,quiet=true,topics=16,window=1000,mesh=3,servers=4` | 0.488 | 0.718 | 0 | 2.36 | 51% | 7 |
| 2 | L | `Q,topics=16,window=1000,mesh=3,servers=4` | 0.476 | 0.717 | 0 | 1.94 | 52% | 33 |
| 2 | L | `Q,topics=16,window=1000,mesh=3,servers=4,parity=0.5` | 0.468 | 0.688 | 0 | 2.89 | 78% | 34 |
| 2 | L | `Q,topics=16,window=1000,mesh=3,servers=8,parity=0.5` | 0.469 | 0.644 | 0 | 3.08 | 78% | 26 |
| 2 | L | `Q,lazy=0,topics=16,window=1000,mesh=3,servers=8,parity=1.0` | 0.480 | 0.661 | 0 | 3.71 | 82% | 28 |
| 2 | L | `Q,lazy=0,topics=16,window=1000,mesh=3,servers=18,parity=1.0` | 0.517 | 0.718 | 0 | 3.93 | 80% | 54 |
| 2 | L | `Q,lazy=0,topics=16,window=1000,mesh=3,servers=8,parity=1.0,bbr=false` | 0.447 | 0.641 | 0 | 4.21 | 80% | 23 |
| 2 | L | `Q,lazy=0,topics=16,window=100,mesh=3,servers=8,parity=0.5` | 0.453 | 0.604 | 0 | 3.04 | 80% | 40 |
| 2 | L | `Q,lazy=0,topics=16,window=100,mesh=6,servers=8,parity=0.5` | 0.524 | 0.746 | 0 | 5.02 | 84% | 65 |
| 2 | L | `Q,lazy=0,topics=16,window=1000,mesh=6,servers=8,parity=0.5` | 0.512 | 0.713 | 0 | 5.19 | 81% | 67 |
| 2 | F | `Q,topics=16,window=1000,mesh=3,servers=4` | 0.379 | 0.704 | 0 | 2.02 | 69% | 11 |
| 2 | F | `Q,lazy=0,topics=16,window=1000,mesh=3,servers=8,parity=0.5` | 0.414 | 0.856 | 0 | 3.25 | 85% | 24 |
| 2 | F | `quiet=true,room=30,servers=2,mesh=4,lazy=0` | 0.396 | 0.865 | 0 | 3.05 | 73% | 9 |
| 2 | F | `N,quiet=true,servers=1,mesh=6,lazy=0,window=1000` | 0.403 | 3.046 | 25 | 3.41 | 78% | 33 |
| 3 | L† | `best,topics=16,piece_kb=32` | 0.428 | never | 19 | 2.41 | 76% | 34 |
| 3 | L† | `best,topics=16,piece_kb=32,bbr=false` | 0.423 | never | 24 | 2.32 | 74% | 92 |
| 3 | L† | `best,topics=16,piece_kb=32,servers=6,parity=0.25` | 0.398 | never | 48 | 1.92 | 34% | 6 |
| 3 | L† | `best,topics=16,piece_kb=32,mesh=4` | 0.453 | 0.653 | 0 | 3.25 | 78% | 67 |
| 3 | L† | `best,topics=16,piece_kb=32,mesh=2,parity=1.0` | 0.482 | 0.647 | 0 | 2.89 | 79% | 64 |
| 3 | L† | `best` | 0.428 | 0.556 | 0 | 3.13 | 83% | 46 |
| 3 | L† | `best,topics=16,piece_kb=32,unsent_kb=32` | 0.451 | never | 42 | 2.45 | 77% | 33 |
| 3 | L† | `best,topics=16,piece_kb=32,pace=0` | 0.523 | 0.724 | 0 | 3.06 | 77% | 230 |
| 3 | L | `topics=16,lazy=0,parity=0.25,mesh=8` | 0.461 | 0.701 | 0 | 3.45 | 65% | 6 |
| 3 | L | `topics=16,lazy=0,parity=1.0,mesh=6,window=100` | 0.444 | 0.747 | 0 | 4.36 | 74% | 7 |
| 3 | L | `topics=16,lazy=0,parity=0.5,mesh=8,window=100,quiet=true` | 0.459 | 0.654 | 0 | 2.95 | 63% | 6 |
| 3 | F | `best,topics=16,piece_kb=32,servers=4,parity=0.0` | 0.305 | never | 210 | 1.72 | 31% | 5 |
| 3 | F | `best,topics=16,piece_kb=32,servers=6,parity=0.25` | 0.258 | never | 158 | 2.18 | 41% | 5 |
| 3 | F | `best,topics=16,piece_kb=32` | 0.320 | never | 51 | 2.61 | 75% | 13 |
| 3 | F | `best,topics=16,piece_kb=32,mesh=2` | 0.325 | 0.533 | 0 | 2.12 | 36% | 6 |
| 3 | F | `best,topics=16,piece_kb=32,bbr=false` | 0.324 | never | 45 | 2.66 | 39% | 6 |
| 3 | F† | `topics=16,lazy=0,parity=0.25,mesh=6` | 0.399 | 0.969 | 1 | 2.80 | 52% | 6 |
| 3 | F† | `topics=16,lazy=0,parity=0.25,mesh=8,quiet=true` | 0.351 | 0.887 | 41 | 2.57 | 63% | 5 |
| 4 | L† | `best,topics=16,piece_kb=32` | 0.462 | 0.603 | 0 | 2.85 | 81% | 38 |
| 4 | L† | `best` | 0.407 | 0.539 | 0 | 2.96 | 80% | 22 |
| 4 | L† | `best,servers=5,parity=0.25` | 0.435 | 0.587 | 0 | 2.36 | 76% | 35 |
| 4 | L† | `best,bbr=false` | 0.647 | 0.763 | 0 | 2.43 | 86% | 124 |
| 4 | L† | `best,mesh=2,servers=5` | 0.493 | 0.612 | 0 | 2.16 | 80% | 146 |
| 4 | L† | `best,topics=128,piece_kb=8,servers=5,parity=0.35,bbr=false` | 0.531 | 0.664 | 0 | 2.48 | 85% | 35 |
| 4 | F† | `best` | 0.419 | 0.743 | 0 | 3.10 | 82% | 52 |
| 4 | F† | `best,servers=5,parity=0.25` | 0.396 | 0.522 | 1 | 2.23 | 80% | 27 |
| 4 | F† | `best,mesh=2,servers=5` | 0.638 | 1.625 | 9 | 2.35 | 75% | 23 |
| 4 | F† | `best,bbr=false` | 0.500 | 0.690 | 0 | 2.85 | 83% | 224 |
| 4 | F† | `best,mesh=2,parity=0.25` | 0.425 | 0.622 | 0 | 1.97 | 79% | 81 |

What each step gained on `larkspur`, by the nearest pair of rows:

| step | p95 | why |
| --- | --- | --- |
| A node that is told no rate counts as slow | 1.36 to 0.82 | Half of the home nodes had a mesh of 10. This was a fault of the benchmark, which the first search could not see on `known-links`. |
| 16 topics with meshes of 3, and four servers for two | 0.97 to 0.72 | `ss -ti` among 16 nodes showed BBR taking most long paths between servers for 30 to 45 Mbit/s: about a block for each round trip. Many small meshes spread a block over many connections. |
| A slow node takes one copy | 0.72 to 0.72 | It spares 0.4 of upload. |
| Half as much parity again | 0.72 to 0.69 | A block need not wait for a connection that lost a packet. |
| Eight servers for four | 0.69 to 0.64 | |
| 64 topics, and pieces of 16 KB | 0.60 to 0.54 | |

Coding and topics do most of it: with random peers they reach 0.65 to 0.73 s. The result is close to Larkcast's own design, with coded stripes that fast nodes relay.
On `fast-chain`, two leaner settings took 0.52 and 0.53 s on the search's seed. One near the first did worse than `best` on two of the three fresh seeds, and the second was not tried there.
A longer search may narrow that gap further.

Wrong guesses:

- That hanging each home node on its nearest servers would be enough. With one topic it doubled the p95.
- That letting all nodes subscribe at one moment would give random meshes. In round 3 a heartbeat came 100 ms later, when only near peers had been heard of, and many runs lacked blocks.
  The servers' first heartbeat now comes after all have connected.
- That larger meshes would help once pieces were coded. They cost 2 block sizes of upload and 0.14 s.

Not tried: Cubic (not allowed in a namespace), the partial messages extension, peer scoring, IDONTWANT switched off, faults, and larger networks, where small meshes need more hops.

## The first search

It chose what is now `plain`, and found a gap of 2.2 to 2.4 times, where the target was then four.

All runs: 100 real processes, `known-links` without votes or churn, 32 virtual AMD EPYC cores whose host had other
tenants, go-libp2p 0.55.0, pubsub 0.20.0. Times are seconds, upload is block sizes. Busy is the machine's CPU at p95 of
quarter seconds; late is the shaper at p99, in ms. The shaper lost no packet and gossipsub's queues dropped nothing in any run.
Each row is one run. Meshes are random, so differences under about 15% mean little.

### Its final runs

Seeds that the search did not use, at commit c9b6349, with `--set warmup=6s --set duration=30s --set drain=7s` (10 blocks).
None missed a block. [gossipsub.csv](gossipsub.csv) holds the starred curves.

| seed | run | p50 | p95 | p99 | upload | busy | late |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | striped * | 0.344 | 0.439 | 0.475 | 1.51 | 53% | 8 |
| 2 | gossipsub | 0.642 | 1.039 | 1.496 | 3.41 | 86% | 29 |
| 3 | striped | 0.333 | 0.413 | 0.453 | 1.51 | 63% | 16 |
| 3 | gossipsub | 0.653 | 0.945 | 1.098 | 3.29 | 88% | 49 |
| 4 | striped | 0.341 | 0.437 | 0.467 | 1.49 | 57% | 11 |
| 4 | gossipsub | 0.662 | 1.009 | 1.312 | 3.28 | 86% | 32 |
| 2 | gossipsub `mesh=8,dials=12` * | 0.619 | 0.975 | 1.150 | 2.81 | 80% | 9 |
| 2 | gossipsub `mesh=6,slow_mesh=-1,dials=12,pace=0` * | 0.981 | 1.583 | 2.618 | 5.04 | 81% | 6 |
| 2 | classic * | 1.235 | 3.395 | 4.714 | 5.47 | 34% | 5 |

### Was the machine the limit?

Partly, for the default setting: its bursts nearly fill the cores. To size that we ran at half speed (rates halved; delays,
queues, interval and heartbeat doubled) and halved the times. That also halves the weight of hashing, syncs and TCP's timers.

| run | p95 at full speed | at half speed, halved | busy, late at half speed |
| --- | --- | --- | --- |
| default, seed 2 | 1.039 | 0.842 | 80%, 10 |
| `S,pace=0.95,lazy=1` (below), seed 1 | 1.075 | 1.048 | 69%, 6 |

So with a machine for each node gossipsub may reach about 0.85 s, and the gap may be only twofold. Larkcast was not run at half speed.

### The search

Seed 1, 5 blocks. Changes are to `mesh=4,slow_mesh=-1,slow_mbit=50,dials=12,lazy=6,pace=0`. `S` is `mesh=6,slow_mesh=2`, and
`F` is `slow_mesh=2,slow_mbit=200,pace=0.95`. The drain was 3 to 5 s, so a miss can be a block that took only 6 s.

Round 1 had a shaper that woke for every packet and ran far too late. Serving each link once a millisecond, with nodes at
low priority and on two threads, cured most of it. In round 3 the host took processors away during the rows marked †.

| round | changes | p50 | p95 | missed | upload | busy | late |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | none | 1.248 | 2.262 | 0 | 4.34 | 78% | 111 |
| 1 | `piece_kb=0` | 1.465 | 2.722 | 3 | 5.61 | 78% | 57 |
| 1 | `quic=true` | 5.014 | never | 109 | 4.36 | 83% | 75 |
| 1 | `mesh=3` | 1.353 | 2.076 | 0 | 3.55 | 73% | 34 |
| 1 | `mesh=6` | 0.929 | 1.513 | 0 | 5.71 | 80% | 37 |
| 1 | `mesh=8,slack=4` | 1.058 | 1.855 | 1 | 7.33 | 82% | 58 |
| 1 | `piece_kb=8` | 1.229 | 1.876 | 1 | 4.31 | 77% | 26 |
| 1 | `piece_kb=128` | 1.335 | 2.015 | 0 | 4.35 | 70% | 19 |
| 1 | `lazy=0` | 1.074 | 2.031 | 0 | 2.82 | 70% | 14 |
| 1 | `S` | 0.794 | 1.215 | 0 | 4.20 | 81% | 46 |
| 1 | `mesh=8,slow_mesh=2,dials=25,lazy=0` | 0.810 | 1.359 | 0 | 4.76 | 83% | 54 |
| 1 | `flood=true` | 1.012 | 1.637 | 0 | 4.12 | 77% | 28 |
| 1 | `window=100` | 0.920 | 1.935 | 0 | 4.07 | 76% | 23 |
| 1 | `topics=8` | 1.808 | 2.370 | 0 | 4.31 | 82% | 122 |
| 1 | (striped) | 0.554 | 0.768 | 0 | 2.48 | 88% | 100 |
| 2 | (striped) | 0.281 | 0.401 | 0 | 1.45 | 48% | 8 |
| 2 | none | 1.181 | 1.804 | 0 | 4.05 | 72% | 6 |
| 2 | `S` | 0.699 | 1.139 | 0 | 3.93 | 84% | 11 |
| 2 | `S,pace=0.95` | 0.571 | 1.057 | 0 | 3.57 | 86% | 9 |
| 2 | `S,pace=0.95,unsent_kb=32` | 0.660 | 1.035 | 1 | 3.77 | 87% | 11 |
| 2 | `S,window=100` | 0.675 | 1.255 | 0 | 4.08 | 86% | 8 |
| 2 | `S,flood=true` | 0.794 | 1.248 | 0 | 4.08 | 86% | 9 |
| 2 | `S,lazy=0` | 0.712 | 1.049 | 0 | 3.20 | 84% | 8 |
| 2 | `S,lazy=2,heartbeat_ms=200` | 0.645 | 1.065 | 0 | 3.86 | 86% | 10 |
| 2 | `S,piece_kb=16` | 0.721 | 1.251 | 1 | 4.21 | 89% | 11 |
| 2 | `S,piece_kb=0` | 1.192 | 2.570 | 7 | 5.36 | 49% | 6 |
| 2 | `mesh=4,slow_mesh=2,lazy=1` | 1.038 | 1.436 | 0 | 2.18 | 46% | 6 |
| 2 | `mesh=8,slow_mesh=2,lazy=1` | 0.718 | 1.102 | 0 | 4.58 | 89% | 37 |
| 2 | `mesh=12,slow_mesh=2,lazy=1,dials=25` | 0.895 | 1.588 | 0 | 7.31 | 95% | 50 |
| 2 | `mesh=6,slow_mesh=3,lazy=1` | 0.689 | 1.247 | 0 | 3.74 | 86% | 9 |
| 2 | `mesh=6,lazy=1` | 0.906 | 1.420 | 0 | 5.00 | 81% | 7 |
| 2 | `mesh=6,lazy=1,pace=0.95,unsent_kb=32,window=100` | 0.763 | 1.522 | 0 | 4.58 | 86% | 9 |
| 2 | `lazy=1,flood=true,window=100` | 1.025 | 1.677 | 0 | 3.35 | 58% | 6 |
| 2 | `mesh=5,slow_mesh=0,lazy=4,heartbeat_ms=200` | 0.665 | 2.151 | 2 | 5.67 | 75% | 6 |
| 2 | `S,quic=true,lazy=1` | 2.203 | never | 62 | 2.63 | 80% | 4 |
| 2 | `S,slow_mbit=200,lazy=1` | 0.548 | 1.151 | 0 | 2.36 | 68% | 8 |
| 2 | `S,lazy=1,flood=true,window=100,pace=0.95` | 0.646 | 1.066 | 0 | 3.34 | 88% | 11 |
| 3 | `S,pace=0.95,lazy=1` | 0.669 | 1.075 | 0 | 3.11 | 89% | 24 |
| 3 | `F,mesh=6,lazy=1` | 0.538 | 1.235 | 0 | 2.23 | 67% | 6 |
| 3 | `F,mesh=8,lazy=1` | 0.525 | 0.943 | 0 | 2.80 | 78% | 16 |
| 3 | `F,mesh=10,lazy=1,dials=25` | 0.559 | 0.884 | 0 | 3.35 | 87% | 14 |
| 3 | `F,mesh=8,lazy=0` † | 0.549 | 0.880 | 0 | 2.70 | 84% | 10 |
| 3 | `F,mesh=8,lazy=1,window=100` † | 0.915 | 1.328 | 0 | 2.74 | 88% | 53 |
| 3 | `F,mesh=8,lazy=1,piece_kb=64` † | 0.694 | 1.196 | 0 | 2.73 | 84% | 174 |
| 3 | `F,mesh=8,lazy=1,flood=true` † | 0.587 | 0.991 | 0 | 2.97 | 85% | 8 |
| 3 | `F,mesh=8,lazy=2,heartbeat_ms=200` † | 0.707 | 1.151 | 0 | 3.43 | 87% | 48 |
| 3 | `F,mesh=12,lazy=1,dials=40` † | 0.971 | 1.355 | 0 | 3.88 | 92% | 138 |

We began with one mesh size for all, which was the wrong guess. The largest gain is a small mesh on slow links and a large
one on fast links. That is fair, since Larkcast is told the same rates. Less gossip saves about a block size of upload.
We chose `F,mesh=10,lazy=1,dials=25` over the equally fast `lazy=0`, which cannot recover a piece that the mesh misses.

Not tried: Cubic (the host did not allow it in a namespace), erasure-coded pieces, the partial messages extension, peer
scoring, NAT, and more than 100 nodes. One trial at 24 nodes on a loaded machine of `mesh=6,slow_mesh=0,pace=0.95,unsent_kb=32,heartbeat_ms=200` gave 1.676 s and a miss.

### At 24 nodes

At `becc463`, on eight cores and seeds 2, 3 and 4, with the best of four mesh sizes. On `larkspur` Larkcast's p95 was 0.42, 0.37 and 0.35 s against 1.15, 1.19 and 1.13.
On `home-only` it was 0.67, 0.60 and 0.62 against 1.71, 1.57 and 1.49. The second search did not repeat `home-only`.

# Where the time goes

The main job at full size, phase by phase. Models ran and wrote all of this. [The lab's report](../docs/contributing/lab.md#where-the-time-goes) makes the tables.

## Before the work on speed

**The question, written before the run.** The simulator gives 0.42 s for 10,000 nodes, and real machines gave 1.95 s. In which phase is the difference, and were the machines busy or waiting?
The same for 32 MiB. One machine of 32 cores holds only 300 nodes of the first kind and about 16 of the second, so this takes 125 machines of eight cores.

One run each, on virtual machines with AMD EPYC cores, AVX-512 and GFNI, for 91 core-hours. Their traffic crosses tunnels that use the same cores and carry about 2.2 Gbit/s a machine.
So the wide chain ran with one node on each machine, and not at its full 2,000. A "machine" of the requirements is a node here.

    larklab run scenarios/larkspur.toml --seed 9102 --hosts … --host-mtu 60000 --keep-warm 10s --join 35s --settle 22s --set warmup=9s --set duration=24s
    larklab run scenarios/wide-chain.toml --nodes 125 --seed 9101 --hosts … --host-mtu 60000 --keep-warm 10s --join 3s --settle 8s

| seconds from the publish call | `larkspur`, 10,000 nodes, at `494d11e0` | `wide-chain`, 125 nodes, at `f6d20bff` |
| --- | --- | --- |
| **p95, and its limit** | **1.03, and 0.35** | **1.73, and 0.50** |
| the typical arrival; the slowest 1% | 0.66; 1.42 | 1.44; 1.84 |
| *When half of the nodes, 90% and the last had the median block* | | |
| on the producer's disk | 0.03 | 0.38 |
| first word of it | 0.17, 0.21, 0.41 | 0.53, 0.58, 0.63 |
| enough shreds | 0.60, 0.80, 1.60 | 1.22, 1.42, 1.46 |
| rebuilt and hashed | 0.63, 0.84, 1.77 | 1.34, 1.55, 1.59 |
| saved | 0.66, 0.91, 1.98 | 1.45, 1.64, 1.78 |
| the long tail | 1.08 | 0.14 |
| *Means of the first 90%, and of the last tenth* | | |
| waiting for the producer | 0.03, 0.03 | 0.39, 0.39 |
| waiting for the first relay | 0.15, 0.16 | 0.16, 0.17 |
| waiting for shreds | 0.42, 0.76 | 0.67, 0.79 |
| computing: the rebuild | 0.02, 0.06 | 0.11, 0.16 |
| on disk | 0.03, 0.11 | 0.10, 0.14 |
| within those, waiting for a processor | 0.05, 0.22 | 0.02, 0.19 |
| beside those, sending | 0.06, 0.05 | 0.46, 0.33 |
| a direct transfer would take | 0.16, 0.15 | 0.30, 0.30 |
| upload, in block sizes | 1.56, 0.91 | 1.80, 0.94 |
| *Their machines' processors, up to the 90%* | | |
| user code | 31%, 23% | 8%, 8% |
| kernel | 31%, 26% | 13%, 15% |
| stolen by the host | 5%, **31%** | 5%, **17%** |
| idle, for the disk | 1%, 1% | 0%, 0% |
| idle | 32%, 19% | **74%**, 60% |
| CPU for a node and block; memory at p95 | 85 ms; 66 MB | 865 ms; 920 MB |
| promises | kept | kept |

**The limits.** For `larkspur`, a direct and lossless transfer from the producer has a p95 of 0.31 s. The producer's hash and sync add 0.01. A receiver must decode, hash and write after the last shred,
which is 3.4 ms [at the roofline](relay-profile.md#the-roofline), and ten nodes on a core do that at once: 0.03. For the wide chain the direct transfer has a p95 of 0.37 s. One relay's detour and a sync at each end bring that to about 0.50.

**Why the last were last.** In both runs they were on slower machines. They had no longer paths, sent less than the others, and pulled nothing. Their hosts took 31% and 17% of their processors, against 5%, and they waited four to eight times as long for one.

**What follows.**

- With 1.5 MB the machines are busy while a block spreads, and half of that is the kernel: 63 sends a second for each node, each through a tunnel. In the nodes' own profile AES is 4%, the rebuild 5% and the write 3%, but votes are 15% and waking up 11%.
  So give each less to do: fewer sessions, fewer sends, and no votes for nodes that read none. The tail is slow machines, so relaying must move away from them.
- With 32 MiB they mostly wait, because every step follows the one before. The two ends take 0.60 s, which is more than the whole limit. So overlap them.
- **Fresh memory is the largest cost, which no benchmark on a warm machine had shown.** Writing into new page cache is 13% of a wide node's profile. Copying shreds into a new buffer is 8%, where the copy itself would be 0.3%.
  We read both as page faults, which are dear on a virtual machine. Decoding is 13%, and hashing 13%.

**A wrong guess.** We expected about 1.95 s again for `larkspur`. These hosts stole far less than those of that run, so runs on different machines say little about two builds.

## After the data path, the overlapped ends and thin tables

**The question, written before the run.** Those changes were measured on one warm machine and in the simulator. Do they hold where memory is fresh, hosts steal and packets cross tunnels, and where is the time now?
The same 125 machines run the old build and the new in turn.

The new build is `88b1c4d6`. These were other machines than above, **with no AVX-512**, for 153 core-hours. The commands are the same, with the seeds 9103 (wide) and 9104.
The runs were in the order of the columns, one each, so the first of each kind met memory that its machines had never touched. `977975b4` ran the halves after the new build, and has no timeline: its p50 was 0.94 s and its p95 **3.77 s**.

| seconds from the publish call | `wide-chain`, 125 nodes | `wide-chain-halves`, 125 | `larkspur`, 10,000 | the same at `494d11e0` |
| --- | --- | --- | --- | --- |
| **p95, and its limit** | **1.87, and 0.50** | **0.69, and 0.32** | **1.44, and 0.35** | **1.44** |
| the typical arrival; the slowest 1% | 1.09; 2.05 | 0.48; 0.91 | 0.85; 1.99 | 0.88; 2.04 |
| *When half of the nodes, 90% and the last had the median block* | | | | |
| on the producer's disk | 0.17 | 0.04 | 0.05 | 0.04 |
| first word of it | 0.30, 0.34, 0.38 | 0.13, 0.18, 0.21 | 0.20, 0.26, 1.01 | 0.18, 0.24, 0.61 |
| enough shreds | 1.03, 1.14, 1.25 | 0.44, 0.50, 0.51 | 0.73, 1.02, 2.21 | 0.72, 1.00, 2.67 |
| rebuilt and hashed | 1.07, 1.27, 1.35 | 0.46, 0.52, 0.56 | 0.80, 1.09, 2.84 | 0.82, 1.13, 2.77 |
| saved | 1.11, 1.28, 1.44 | 0.47, 0.52, 0.59 | 0.85, 1.18, 3.07 | 0.89, 1.23, 3.33 |
| the long tail | 0.16 | 0.07 | 1.89 | 2.09 |
| *Means of the first 90%, and of the last tenth* | | | | |
| waiting for the producer | 0.21, 0.21 | 0.05, 0.05 | 0.05, 0.05 | 0.04, 0.04 |
| waiting for the first relay | 0.13, 0.13 | 0.09, 0.11 | 0.16, 0.20 | 0.16, 0.19 |
| waiting for shreds | 0.76, 0.92 | 0.33, 0.37 | 0.54, 1.13 | 0.54, 1.02 |
| computing: the rebuild | 0.05, 0.12 | 0.02, 0.04 | 0.04, 0.11 | 0.07, 0.16 |
| on disk | 0.02, 0.06 | 0.01, 0.02 | 0.05, 0.13 | 0.06, 0.17 |
| within those, waiting for a processor | 0.05, 0.28 | 0.01, 0.06 | 0.11, 0.43 | 0.17, 0.48 |
| beside those, sending | 0.38, 0.23 | 0.18, 0.12 | 0.07, 0.04 | 0.06, 0.05 |
| a direct transfer would take | 0.30, 0.29 | 0.17, 0.19 | 0.16, 0.16 | 0.16, 0.16 |
| *Their machines' processors, up to the 90%* | | | | |
| user code | 8%, 7% | 8%, 7% | 31%, 21% | 35%, 26% |
| kernel | 13%, 14% | 11%, 12% | 31%, 24% | 31%, 25% |
| stolen by the host | 6%, **23%** | 5%, **22%** | 8%, **40%** | 6%, **34%** |
| idle, for the disk | 0%, 0% | 0%, 0% | 1%, 1% | 1%, 1% |
| idle | 73%, 55% | 76%, 59% | 29%, 14% | 27%, 14% |
| upload; sessions; sends a second | 1.59; 91; 873 | 1.62; 91; 948 | 1.54; 201; 59 | 1.42; 408; 63 |
| CPU for a node and block; memory at p95 | 744 ms; 597 MB | 299 ms; 397 MB | 110 ms; 71 MB | 116 ms; 73 MB |
| promises | kept | kept | **39 late arrivals** | kept |

The limit for the halves is counted as for whole blocks, from a direct transfer of 0.24 s.

**What holds.** The same bytes in halves take 0.18 of the release's time, and about twice the limit. The two ends of such a block are 0.08 s. The sessions at 10,000 nodes are halved.

**What stands in the way.**

- **`larkspur` gained nothing.** Its time is the wait for shreds on busy machines, and their load is sends and wake-ups, which fell by only 6%. The cheaper bytes show in the rebuild alone, and the upload rose by 8%.
  The last tenth is again on the machines that lose most to their hosts. The ten late arrivals that the report lists were on one machine, which was 98% busy and lost 4% of its packets. The old build had none, two minutes later, but that machine's host may have changed.
- **32 MiB are no faster at p95 than before,** though the median fell from 1.44 s on better processors. The blocks' own p95s are 0.91 to 1.57 s, but for three of 1.85 to 2.08 s in the 3 s after the faults. The wait for shreds is two thirds of the time, on idle machines.
  One suspect is the tunnels: backbone nodes declare 10 Gbit/s, are now believed up to 4, and upload 5.5 block sizes in the mean, which is 1.6 Gbit/s of the tunnel's 2.2 even if it were spread evenly. The halves send as much and are fast, so that cannot be all.
  The other is the cold start: the producer took 0.21 s against 0.05 for half the bytes. Neither was isolated. The next run should put the halves first.
- Writing into the page cache is still 11% of a wide node's profile, and faulting memory in beforehand another 4%. Growing the decoder's rooms was 3%, since it copied what nobody reads. That is mended.

**The simulator flatters.** With the same seed and 125 nodes, at `b1ed9d1a`, it gives a p95 of 0.49 s for the halves and 0.75 s for whole blocks. The real runs took 1.4 and 2.5 times as long.
Its means for the halves are 0.02 s at the producer, 0.06 until the first word, 0.26 receiving and 0.015 to rebuild and write. So every phase is shorter. It has no stolen time, no tunnels and no cold memory, and it prices coding with AVX-512.

## Why 32 MiB wait on idle machines

**The question, written before the run.** The last run's record shows that single backbone nodes sent 300 to 520 MB of a block, and that the block took as long as they needed at about 550 MB/s.
They claimed their links, which their hosts cannot fill. Does [a measured rate](sustained-rate.md) spread that work, and where do the producer's 0.2 s go?
The simulator's trains find the host's rate, so it does not show this, and one machine cannot carry two neighbourhoods at that rate. 64 machines of eight cores can.

Four runs with the seed 9103, for 43 core-hours, at `54797c30` with switches. These machines had AVX-512. [That page](sustained-rate.md) has what they showed of relays and producers.

| seconds, means of the first 90% | the machines' first run | rate unused | rate claimed | rate in the node's plan |
| --- | --- | --- | --- | --- |
| **p95; its limit is 0.50** | **0.96** | **0.86** | **0.95** | **0.79** |
| at the producer | 0.15 | 0.08 | 0.07 | 0.05 |
| until the first word | 0.09 | 0.09 | 0.09 | 0.08 |
| receiving | 0.50 | 0.49 | 0.52 | 0.49 |
| stolen from the last tenth | 19% | 40% | 44% | 25% |

Cold memory costs the producer 0.08 s, and hardly shows elsewhere. Blocks before the faults took 0.55 to 0.6 s at the median.

## Half as many nodes behind each tunnel

**The question, written before the run.** With 80 nodes on a machine, [its tunnel may be what bounds `larkspur`](shared-processors.md#what-bounds-the-time). Is that so, and what has the build gained over `977975b4` at 10,000 nodes?
250 machines of four cores have the same processors, and twice the tunnels. They run both builds in turn, and the wide chain at twice its largest real size so far.

The build is `27956a20`, with AVX-512, for 215 core-hours. The order was the wide chain (seed 9201), the release and the build (9202), then the build and the release (9203). The commands are as above.

| seconds from the publish call | `larkspur`, 10,000 nodes, two runs | `977975b4` beside them | `wide-chain`, 250 nodes of four cores |
| --- | --- | --- | --- |
| **p95, and its limit** | **1.04 and 1.04, and 0.37** | **1.16 and 1.21** | **2.90, and 0.51** |
| the typical arrival | 0.69, 0.69 | 0.82, 0.80 | 0.98 |
| the slowest 1% | 1.53, 1.46 | 1.59, 1.73 | 3.77 |
| *When half of the nodes, 90% and the last had the median block; the first run* | | | |
| on the producer's disk | 0.03 | | 0.16 |
| first word of it | 0.22, 0.26, 1.12 | | 0.26, 0.32, 0.44 |
| enough shreds | 0.58, 0.77, 2.09 | | 0.90, 1.05, 1.66 |
| rebuilt and hashed | 0.63, 0.81, 2.63 | | 0.94, 1.13, 2.14 |
| saved | 0.68, 0.87, 2.74 | | 0.97, 1.21, 2.22 |
| *Means of the first 90%, and of the last tenth* | | | |
| waiting for the producer | 0.03, 0.03 | | 0.23, 0.23 |
| waiting for the first relay | 0.17, 0.20 | | 0.10, 0.13 |
| waiting for shreds | 0.39, 0.67 | | 0.79, 1.21 |
| computing: the rebuild | 0.05, 0.14 | | 0.05, 0.14 |
| on disk | 0.04, 0.12 | | 0.03, 0.09 |
| within those, waiting for a processor | 0.17, 0.48 | | 0.10, 0.56 |
| *Their machines' processors* | | | |
| user code; kernel | 28%, 20%; 34%, 27% | | 13%, 11%; 22%, 22% |
| stolen by the host | 11%, **42%** | | 12%, **35%** |
| idle | 26%, 11% | | 53%, 32% |
| upload; sessions; sends a second | 1.43; 201; 54 | 1.39; 407; 65 | 1.54; 153; 1,006 |
| CPU for a node and block; memory at p95 | 76 ms; 72 MB | 91 ms; 67 MB | 594 ms; 558 MB |
| promises | kept | kept | **one late arrival** |

| `larkspur`, by what a machine's host took while blocks spread | machines | p50 | p95 |
| --- | --- | --- | --- |
| under 10% | 150, 147 | 0.66, 0.66 | 0.85, 0.83 |
| 10 to 30% | 74, 75 | 0.71, 0.71 | 0.97, 0.98 |
| more | 26, 28 | 0.92, 0.90 | 1.70, 1.62 |

**`larkspur` takes 0.88 of the release's p95, 0.85 of its median and 0.84 of its CPU.** The aim was 0.7.

**The tunnels were a wrong guess.** Twice as many left the median where it had been with AVX-512, at 0.69 s against 0.66, though these hosts stole twice as much. A typical node waits 0.17 s for a processor, on machines that are a quarter idle in the mean:
forty nodes get their shreds in the same 0.3 s. So what stands in the way is [the CPU that a block costs](shared-processors.md#where-the-cpu-goes), half of it in kernels that also run the tunnel. The tail is stolen time.

**The wide chain misses its 1.2 s on machines of four cores.** Its p95 is three blocks of fifteen. Two had producers that lost 44 and 55% of their processors: one took 0.99 s to save its block, and the shreds of both took three times as long as others'.
Nobody can relay what its producer has not sent, and a stalled host cannot make the time up without overflowing its modem. The third block had a median of 1.02 s and a tail that we did not trace. The p95s of the other twelve were 1.0 to 1.9 s.

The late arrival was a node that restarted on a machine which lost 56%. Its socket dropped 9% of the packets, and it saved two blocks a second against the chain's 1.25, so it was level after 12 s.

## The storm and the power loss, while they can still be mended

**The question, written before the run.** Groups of votes, the budget for upkeep and the thin tables have never met a storm or a power loss on separate machines. Both broke promises at 10,000 nodes before, and smaller rehearsals [have flattered twice](real-machines.md).
Do they keep them now, and if not, why? One run each on 125 machines of eight cores, early enough for a fix. The wide chain runs first, since the measured rate of relays has been tried on only 64 such machines.

**The answer,** at `74a1ab71`, for 152 core-hours: the wide chain is at its aim, and the other two still break promises on machines that are out of CPU. These had AVX-512.
Ten machines really lost their power for 4 s, and ten others were cut off for 14 s.

| run, in this order | seed | p50, s | p95, s | stolen from the first 90%; the last tenth | p95 where under 10% was stolen | promises |
| --- | --- | --- | --- | --- | --- | --- |
| `wide-chain`, 125 nodes, on cold memory | 9411 | 0.81 | 1.27 | 10%; 34% | 1.24 | kept |
| the same | 9412 | 0.77 | 1.14 | 13%; 47% | 1.04 | kept |
| `vote-storm`, one reader in ten | 9413 | 0.73 | 1.44 | 12%; 49% | 0.90 | 8 late arrivals; 99.86% of the votes, and 15 readers lost over 1% |
| `larkspur` with the power loss and the cut | 9414 | 0.80 | 2.27 | 9%; 45% | 2.07 | 183 late arrivals; one node lost 14% of its votes |

- **The storm.** All eight late arrivals were on one machine that lost half of its processors. The ten readers that the report lists were on that one and two more, which lost over 40%.
  Three readers there were killed by the scenario while they were 10 s behind, and had not yet counted what they lacked. So the 8 s within which a loss is counted do not hold on such a machine.
- **The power loss.** The ten late arrivals that the report lists were on two of the ten restarted machines. One of those was over 90% busy for 15 s, and its nodes were ready after 8 to 22 s.
  We looked for waste. In a profile of 140 nodes on one machine, a restart cost a node 140 ms beside its usual 18 a second: a third for handshakes, and the rest in many small parts. With the 1,000 voters of the large run, the start of the process itself takes about 80 ms.
  Real nodes made 380 handshakes each, and their machines spent as much in the kernel as in user code. A node has a tenth of a core, of which the live load takes half. So the catch-up needs nearly the promised 10 s, and a slower machine misses them.
  [Fewer packets for each peer](restart-of-a-machine.md#what-is-left) would help, which changes the handshake. We did not begin that so late.
- **Its p95** is set by the seconds after the heal. One block had been published on the cut side, so 9,200 nodes pulled it while 800 pulled three, and the next block's producer, on a machine that lost over 40%, needed 0.86 s to save it. The five blocks before the faults' end had p95s of 1.4 to 1.8 s.

The report now groups the machines by their stolen share. Our own scripts had done that so far, and had taken the kernel's running totals for readings of the moment. So the shares that the last section gives for single producers are means over the run until then.

## The final code

**The question, written before the run.** What does the finished product code, `46bf7e90`, give at full size, beside `977975b4` on the same machines? No smaller cluster holds 10,000 nodes, or over 100 of the wide chain.
125 machines of eight cores run the wide chain and its halves, then `larkspur` with each build three times in turn, the storm with one reader in ten and with all, and the power loss.

**The answer,** for 464 core-hours, is in [the performance page](../docs/performance.md#real-on-many-machines). Only `larkspur`'s aim for sound machines and the wide chain's promises and memory hold in every run.

| runs, in this order | seeds | flags |
| --- | --- | --- |
| the halves, on cold memory; `wide-chain` three times; the halves with the build, then the release | 9511; 9512 to 9514; 9515 | `--nodes 125 --join 3s --settle 8s` |
| `larkspur`: release, build; build, release; release, build | 9521; 9522; 9523 | `--join 35s --settle 22s --set warmup=9s --set duration=24s` |
| `vote-storm` with `--set votes.readers=0.1`, and without | 9531, 9532 | `--join 35s --settle 22s --set warmup=9s --set drain=20s` |
| `larkspur` with the faults, 18 s into it | 9533 | the same, with `--set duration=36s --set drain=15s` |

| seconds from the publish call; the second run of each | `larkspur`, 10,000 nodes | `wide-chain`, 125 nodes |
| --- | --- | --- |
| **p95, and its limit** | **1.44, and 0.34** | **1.06, and 0.50** |
| the typical arrival; the slowest 1% | 0.76; 2.13 | 0.73; 1.19 |
| *When half of the nodes, 90% and the last had the median block* | | |
| on the producer's disk | 0.02 | 0.08 |
| first word of it | 0.16, 0.22, 0.67 | 0.17, 0.19, 0.21 |
| enough shreds | 0.69, 1.11, 3.01 | 0.67, 0.73, 0.80 |
| rebuilt and hashed | 0.72, 1.15, 3.16 | 0.71, 0.78, 0.99 |
| saved | 0.75, 1.22, 3.55 | 0.71, 0.80, 1.01 |
| the long tail | 2.34 | 0.21 |
| *Means of the first 90%, and of the last tenth* | | |
| waiting for the producer | 0.03, 0.03 | 0.10, 0.10 |
| waiting for the first relay | 0.14, 0.18 | 0.09, 0.11 |
| waiting for shreds | 0.55, 1.21 | 0.50, 0.58 |
| computing: the rebuild | 0.02, 0.06 | 0.04, 0.10 |
| on disk | 0.03, 0.12 | 0.01, 0.03 |
| within those, waiting for a processor | 0.07, 0.36 | 0.04, 0.28 |
| beside those, sending | 0.07, 0.05 | 0.36, 0.21 |
| a direct transfer would take | 0.15, 0.14 | 0.29, 0.28 |
| *Their machines' processors* | | |
| user code; kernel | 25%, 16%; 26%, 19% | 7%, 6%; 12%, 12% |
| stolen by the host | 16%, **52%** | 12%, **39%** |
| idle | 32%, 12% | 69%, 43% |

- **The wide chain is at about twice its limit,** from 1.73 s before the work on speed. Its two ends fell from 0.60 s to 0.15. The first run missed 1.2 s by one block of 1.92 s in the second after the faults, whose producer was sound. We did not trace it.
  The simulator gives 0.70 to 0.78 s at 500 nodes, so real runs take about half as long again. It has no stolen time, which is what the last tenth wait for.
- **`larkspur` is at four times its limit, and 0.91, 1.03 and 0.89 of the release.** A quarter of these machines lost over 30% in two runs, against a tenth of those that gave 1.04 s. Such a machine's 80 nodes need their shreds through a tunnel that the host is not running, and a lighter node does not change that much.
  **The build uploads a tenth more than the release here,** 1.64 against 1.49, though less on one machine and in the simulator. We suspect the surplus that it sends to neighbours which lag, and did not isolate it. The one late arrival was on a machine that lost 66%.
- **The storm with one reader in ten** broke its promises on three machines, as far as the report lists them. They lost 43 to 64%.
- **The storm that all read does not fit.** A node took 105 ms of CPU a second and has 100, before the tunnels.
- **The power loss.** Restarted machines that lost under 10% were full for 10 s, and their nodes were ready after 14 s at the median. One machine lost 37 to 70% throughout. It alone still lacked blocks at the end, 24 s after its restart, and its last nodes were not ready after 50 s.
  49 nodes had lost votes that were in no counter yet. The run ended before the 30 s within which their readers had to be told, so it does not show whether they were.

One later change touches the product, in [the guard against loops of timers](event-loop-stalls.md#a-false-alarm). That guard never tripped in these runs.

**The next question, written before the run.** The storm that all read and the power loss were far worse there than an older build had been on other machines, and the release had not run them beside it.
Is that the build or the machines? Both builds run both in turn, with 2,000 nodes on 25 machines, which is the same density.

**The answer,** for 46 core-hours: the machines. The build had far fewer late arrivals than the release in both cases, and in the storm lost a sixth as many votes. Its median there was no better: 1.97 and 1.32 s against 2.34 and 1.18.
The order was the power loss with the release and the build (seed 9541), and the storm with the build and the release (9542), then the other way round (9543). They had `--nodes 2000 --join 10s --settle 14s`, and the first `--set duration=30s`.

**One thing is worse than in the release.** In the storms, 33 and 30 nodes lacked votes that were in no counter after 8 s, where the release's own checker found none. The twenty that the reports list had all been killed by the scenario, while they were seconds behind.
The simulator shows the same on six of 500 nodes, also with a drain of 45 s, and on none with the release, which loses 3.1% of the votes there against 1.7%. We found it too late to trace why the release counts sooner, and it is among the known issues.

# What a vote costs in a storm, and what it must

**Problem.** A node that reads 5,000 votes a second took 105 ms of CPU a second among 10,000 real nodes, and has 100. The aim was 0.65 of `dfdd41a6`'s CPU on processors without AVX-512.
Models wrote and measured all of this. Figures are real unless marked, from a Zen 5 virtual machine with `GODEBUG=cpu.avx512f=off`. Other work made its speed vary by a factor of 1.7 within seconds, so only builds that ran at once or in turn are compared.

**A wrong premise.** Verifying was said to be a fifth of the cost. That was with AVX-512 IFMA. With AVX2 and [5,000 keys](storm-cpu.md#with-five-thousand-voters) it is half.

## The result

**The aim is missed: 0.73 to 0.79.** Two networks of 16 nodes ran at once on four cores, with 5,000 keys, `warmup=18s` and `duration=15s`. Figures are ms of CPU a second, for the nodes that read and do not cast.
`ae93e188` also has the savings in the host and in the lab's part of a node.

| seed | `dfdd41a6` | `ae93e188` | ratio | p95 of votes, s | of blocks |
| --- | --- | --- | --- | --- | --- |
| 11 | 99.0 | 73.2 | 0.74 | 0.90, 0.97 | 0.76, 0.65 |
| 12 | 103.4 | 81.9 | 0.79 | 1.47, 1.39 | 0.89, 0.87 |
| 13 | 93.2 | 68.2 | 0.73 | 0.87, 0.90 | 0.60, 0.69 |
| 21, at 500 votes a second | 35.7 | 32.5 | 0.91 | 0.46, 0.54 | 0.50, 0.54 |
| 22, likewise | 34.7 | 35.1 | 1.01 | 0.46, 0.40 | 0.49, 0.46 |

The new products alone gave 0.80 and 0.87, in two runs on seed 1. With IFMA they gain nothing. Where nodes are starved, [the measured push time](storm-push-time.md) and [a backlog's memory](bugs/backlog-memory-kept.md) matter more.

## The roofline

Every reader verifies every vote once. The floor counts vector instructions at four a cycle and 3.4 GHz, for batches of 1,024 from about 640 keys. The other columns are seed 13's profiles, scaled to its CPU times.

| µs for a vote | floor | `dfdd41a6` | now |
| --- | --- | --- | --- |
| 36 additions to buckets: 16 for R, and 32 for each key | 0.93 | 4.7 | 2.9 |
| R's square root: 252 squares | 0.68 | 1.7 | 1.5 |
| SHA-512 and scalars | 0.23 | 1.4 | 0.8 |
| adding up the buckets; finding keys, and the rest | 0.13 | 0.7; 0.5 | 0.4; 0.5 |
| **verifying** | **2.0** | **9.1** | **6.1** |
| the ID, one copy, the window, limits and the census | about 0.3 | 2.2 | 2.0 |
| recovery, relaying and the uplink | | 1.0 | 0.7 |
| the event loop, with the cipher, the socket and the block | about 0.7 | 2.2 | 1.8 |
| the lab's shaper, with the system calls that it makes | | 1.6 | 1.1 |
| HTTP | about 0.1 | 0.9 | 0.7 |
| Go's scheduler and collector, and the rest | | 1.6 | 1.2 |
| **all** | **about 3** | **18.6** | **13.6** |

**What stands in the way.** The same verifier takes 2.9 µs in a loop at this machine's best and 5.0 at its worst, so most of its gap to the floor is the shared processor. In a loop it is at two thirds of the floor's speed.
To reach 0.65 a vote must lose 1.5 µs more. That is all of the square root, or three quarters of the intake, whose largest part is the ID's SHA-256 at 0.3 µs.

## Products of doubles

AVX2 multiplies integers of 32 bits, so a product of two 51-bit limbs took four multiplications and four additions, and each limb had to be cut and joined again.
A fused multiply-add of doubles rounds only after a product of 106 bits. So one gives the high part, and a second the exact remainder. That is five instructions with the sums, and the layout in memory stays.
SHA-512 now has four lanes too, from the source of the eight.

| | instructions for four lanes, before | after | ns for eight, before | after |
| --- | --- | --- | --- | --- |
| a square | 230 | 190 | 34 | 27 |
| a product | 364 | 260 | 57 | 37 |
| an addition to buckets | 2,669 | 1,841 | 508 | 316 |
| an addition of points | 3,259 | 2,218 | 834 | 490 |
| SHA-512 of one vote | | | 750 | 400 |

**Why we believe it.** The generator bounds each product. `prove.py` runs the assembly's text with doubles as polynomials and ranges, and lets each rounding go either way, so the processor's rounding mode does not matter.
It refused all of 150 kernels that lacked one instruction, and three with a wrong constant. The tests against `math/big` and the library are unchanged, and catch all 23 planted bugs on both kernels.
A processor with AVX2 and no FMA now uses the library.

## Larger batches

Two thirds of the additions are for a vote's key, and the votes of one key share those. `BenchmarkStorm`, in µs a vote: the least of 15 alternating runs, and the most.

| batch | 512 | 1,024 | 2,048 | 4,096 |
| --- | --- | --- | --- | --- |
| AVX2, `dfdd41a6` | 4.96; 8.50 | 4.39; 7.67 | 4.26; 7.09 | 4.13; 6.87 |
| with doubles | 3.26; 5.35 | 2.94; 4.96 | 2.84; 4.55 | 2.77; 4.51 |
| and 2,048 keys at once | 3.32; 5.62 | 2.97; 5.15 | 2.83; 4.89 | 2.64; 4.45 |
| IFMA, `dfdd41a6` | 1.38; 3.05 | 1.23; 2.01 | 1.18; 1.96 | 1.14; 1.88 |
| now | 1.32; 2.29 | 1.23; 2.16 | 1.15; 1.92 | 1.08; 1.71 |

So a backlog, which costs no wait, is verified up to 4,096 at a time, for a tenth less. The size follows the node's measured rate, so that a job takes 100 ms or has 1,024 votes. A batch of forgeries takes longer in proportion.

**A mistake.** At first a job at low priority could take 0.5 s, and so ran into the next block. Simulated `vote-storm`, with 100 nodes and `--per-machine=20 --slowdown=1.55 warmup=9s duration=15s drain=2s`, seeds 2 to 4:

| | blocks' p95, s | votes delivered 2 s after the end, % |
| --- | --- | --- |
| 1,024 | 1.24, 1.04, 0.93 | 74.3, 73.5, 83.0 |
| up to 0.5 s | 1.27, 1.11, 0.97 | 79.0, 76.2, 86.4 |
| **up to 100 ms** | 1.18, 1.05, 0.91 | 76.2, 76.6, 83.5 |

The simulator still charges IFMA's price for each vote, whatever the batch. That price has not changed, so it was not fitted again.

## Smaller steps

| | samples of about 8,600, without | with |
| --- | --- | --- |
| The cache of keys is a map of their first 8 bytes | 150 | 78 |
| A slot lists its votes in the order of their memory: answering and making wants | 231 | 166 |

Each is one pair of profiles from one run, and is under 1% of a node.

## A node that verifies only a part

`TestBacklog_ASlowNodeLosesLittleMoreThanItMust` charges for each vote, where the older test charges 8 s for any job. Of 18,000 votes, a node that verifies half loses 6,809 where 6,150 must go, and one that verifies two thirds 2,802 where 2,200 must.
That needed no change. At 30 votes a second a batch outlasts its votes, and the node delivered 123 where it had time for 2,370. No machine that we know is within a factor of ten of that.

## What did not help, or was not built

| option | |
| --- | --- |
| [A lagging node waits up to 240 ms longer, for 2,048 votes](alternatives/wait-for-2048.patch) | 4% of the verifier. A whole node showed nothing: 80.4 ms with and without, and the votes' p95 rose from 0.75 to 0.95 s. |
| [Under lag, full runs do not end a relay's tick](alternatives/whole-ticks-under-lag.patch) | Most runs just overflow one packet of 60 KB. Simulated, this saved 3 and 8% of the votes' packets, or under 1 ms a second, and votes came 0.06 to 0.13 s later. |
| Buckets are read ahead before an addition, not after it | 4.53 against 4.60 µs, and 2.12 against 2.01 with IFMA. |
| Karatsuba's differences, or several high parts summed by the multiplier | Not built. Each would save about a tenth of the instructions, and each passes the double's range by the few bits that a limb may have over 51. |
| Windows of 11 bits | Not built. By arithmetic, adding up their buckets costs what they save until a batch has over 4,000 votes. |
| The last hop sends R's x coordinate, so that a member checks it and takes no root | Not built. It would save up to a tenth of a node without AVX-512 and under 4% with it, for 15% more bytes and a quarter more datagrams. One sum for each pair of points halves the bytes. It is the best next step for AVX2, and needs a field that receivers ask for. |

# The final code against the release

Models timed `46bf7e90` on fresh virtual machines with 32 AMD EPYC cores, no AVX-512 IFMA and one disk. The sides ran in turn, the older first. No run was repeated or left out.
*Steal* is the core seconds that the host kept back. A cell lists the rounds in order, with the warm-up in brackets.

## Larkspur

`larklab run scenarios/larkspur.toml --nodes N --seed S`, with each commit's own lab, on the seeds (9500) 9501 to 9503. Every run kept all five promises.
300 nodes had `--set warmup=3s --set duration=15s --set drain=3s`, and 200 had 6, 21 and 4 s.

| nodes | commit | p50, s | p95, s | upload | vote p95, s | CPU, ms a node and block | MB | sync p99, ms | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 300 | `46bf7e90` | (0.394) 0.465, 0.464, 0.517 | (0.455) 0.558, 0.521, 0.570 | (1.35) 1.33, 1.33, 1.31 | (0.45) 0.50, 0.43, 0.51 | (71.6) 71.4, 69.5, 73.0 | (64) 64, 64, 64 | (107) 206, 206, 238 | (0) 0, 0, 3 |
| | `977975b4` | (0.534) 0.505, 0.485, 0.600 | (0.635) 0.606, 0.565, 0.626 | (1.43) 1.44, 1.43, 1.42 | (0.78) 0.58, 0.51, 0.58 | (87.7) 76.2, 75.1, 81.6 | (65) 66, 65, 65 | (144) 186, 192, 236 | (1) 1, 1, 2 |
| 200 | `46bf7e90` | 0.384, 0.389, 0.596 | 0.459, 0.412, 0.919 | 1.29, 1.27, 1.38 | 0.42, 0.44, 0.94 | 75, 74, 84 | 68, 67, 69 | 87, 102, 344 | 1, 0, **227** |
| | `73d3b33` | 0.629, 0.623, 0.551 | 0.895, 0.708, 0.660 | 1.62, 1.54, 1.58 | 0.43, 0.38, 0.38 | 261, 245, 233 | 220, 216, 220 | 70, 85, 87 | 9, 3, 2 |

**Both aims of 0.8 of the release are missed:** p95 is 0.92, 0.92 and 0.91 of it, and CPU 0.94, 0.93 and 0.89. All classes of link have nearly the same p99, so the shared disk probably sets the tail; that was not tested.
Against the first version p95 is 0.51, 0.58 and **1.39**, the last under heavy steal. The first version nearly fills the machine, and its votes are no slower.

## A relay

`bench/throughput -sizes 131072,1500000,16777216 -duration 4s BINARY` on eight cores. Steal was at most 1, and nothing was refused. CPU is ms a megabyte.

| block | commit | MB/s | producer's CPU | relay's | leaf's |
| --- | --- | --- | --- | --- | --- |
| 128 KB | `46bf7e90` | (138) 135, 139, 156 | (15.7) 14.6, 15.7, 14.7 | (14.7) 14.9, 14.5, 13.1 | (7.8) 7.7, 7.8, 7.1 |
| | `977975b4` | (40) 46, 49, 42 | (23.5) 19.5, 15.9, 19.3 | (30.7) 24.5, 23.4, 27.0 | (17.1) 11.3, 10.2, 11.7 |
| 1.5 MB | `46bf7e90` | (272) 298, 313, 289 | (8.9) 8.8, 8.3, 8.7 | (7.8) 7.7, 7.2, 7.3 | (3.8) 3.4, 3.3, 3.6 |
| | `977975b4` | (35) 90, 99, 98 | (10.3) 10.7, 10.4, 9.2 | (14.0) 12.7, 11.7, 11.7 | (7.8) 7.4, 7.0, 6.6 |
| 16 MiB | `46bf7e90` | (327) 312, 330, 320 | (8.4) 7.6, 7.4, 8.4 | (6.7) 6.8, 6.5, 6.9 | (3.2) 3.2, 3.3, 3.2 |
| | `977975b4` | (74) 100, 105, 95 | (13.2) 9.6, 8.7, 9.5 | (15.8) 10.8, 10.5, 11.8 | (10.4) 6.5, 6.2, 6.5 |

By medians a relay carries 3.0, 3.0 and 3.2 times as much (aims: 2, 2.5, 2.5). A leaf takes 0.68, 0.49 and 0.49 of the CPU (aim: 0.7).
A relay takes 0.59, **0.62 and 0.63** (aim: 0.6), and a producer **0.76, 0.83 and 0.80** (aim: 0.7). The bold ones miss.

## Gossipsub

`bench/gossipsub/compare NAME SEED` on the seeds 9201 to 9203. *Stolen* is cores on average: a run with more than 1 is in doubt.

| scenario | run | p50, s | p95, s | upload | missed | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| larkspur | Larkcast | 0.426, 0.348, 0.328 | 0.510, 0.403, 0.377 | 1.49, 1.35, 1.29 | 0 | 1.0, 0.4, 0.1 |
| | gossipsub, slowed by 2 | 0.470, 0.396, 0.362 | 0.604, 0.554, 0.488 | 1.95, 2.05, 2.01 | 0 | **2.7, 1.9**, 0.8 |
| fast-chain | Larkcast | 0.349, 0.291, 0.287 | 0.430, 0.388, 0.429 | 1.34, 1.23, 1.24 | 0 | 0, 0, 0 |
| | gossipsub, by 2 | 0.305, 0.266, 0.294 | 0.451, 0.419, 0.461 | 1.94, 2.07, 2.02 | 0 | 0, 0.1, 0 |
| wide-chain | Larkcast | 0.644, 0.655 | 0.737, 0.810 | 1.21, 1.24 | 0 | 0, 0.7 |
| | Larkcast, by 3 | 0.450, 0.426 | 0.523, 0.519 | 1.22, 1.23 | 0 | 0, 0 |
| | gossipsub, by 6 | 0.775, 0.683, 0.709 | 1.650, 1.153, 1.134 | 1.03, 1.03, 1.00 | 9, 4, 0 | 0, 0, 0 |

Time ran out during Larkcast's third seed of the wide chain, so the docs keep [the runs of `6a2a8cd6`](gossipsub.md#final-runs) for it.
On the other two seeds the shaper lost 0.3 and 1% of gossipsub's packets, and 1.7 and 0.5% of Larkcast's at full speed.

The relay's figures before these, at `6320ab0f`, were 136, 140, 133; 275, 313, 302; and 313, 317, 325 MB/s.

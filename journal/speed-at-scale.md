# Blocks while machines fail, and the storm: runs on many machines

## The first question, written before the run

When a fifth of the nodes return, a producer's own save takes 0.86 s in place of 0.03, and the next block's p95 is 3 s. Who has the processors meanwhile: the returning nodes, those that serve them, the tunnels or the lab?
And how soon can these machines move a block's bytes at all? Our floor of 1.0 s is inferred. One machine has no tunnels, and its 300 nodes have half as many peers.
2,000 nodes on 25 machines of eight cores have the density of the full size, and answer both.

The machines were AMD EPYC with AVX-512, and the build `8cbbbde8`. This cost 30 core-hours.

**The floor.** [A bare sender](../bench/floor/main.go) moved 120 MB to each machine over TCP, and synced a file for each node. In six rounds the median machine had all its bytes after 0.38 to 0.62 s.
Half of the files were synced after 0.17 to 0.24 s, 95% after 0.34 to 0.51 s, and the last after 0.53 to 1.23 s. It has no modelled links, whose own floor is 0.30 s at p95, and the first shreds need 0.13 s to come.
So these machines allow a p95 of about 0.5 to 0.6 s. Calm blocks had 0.62 to 0.75 s on the sound ones.

**Who has the processors.** In core-seconds a second, on one sound machine in `mass-faults`, as means over 3 s:

| | calm | the 3 s after a fifth return | the 3 s after the heal |
| --- | --- | --- | --- |
| the 69 nodes that ran on | 1.6 | 2.9 | 3.3 |
| the 11 that returned | 0.2 | 1.6 | 0.6 |
| the tunnel, and the kernel's workers | 0.8 | 1.8 | 1.7 |
| the lab | 0.2 | 0.2 | 0.3 |

The nodes that ran on took as much extra as those that returned, at first, and twice as much over 8 s. No function stood out: reading and dispatching datagrams was 37%, sending and timers 29%, verifying votes 7%.
That led to [counting packets](upkeep-gives-way.md).

We gave that cluster back before we had read the fetch's answer, and lost three machines' records of its storm and its restart of all. Their profiles had made them too large.

## The second question, written before the run

Do the pause of upkeep, the cheaper meetings and the cheaper votes gain on real machines what they gain in the simulator, and which part is the pause's? Again 2,000 nodes on 25 machines, in turn with `dfdd41a6`.

This cost 38 core-hours, on machines of the same kind. The build was `952f794d` with the pause. Each figure is one run. *Sound* machines lost under a tenth to their hosts.

| `mass-faults`, seed 11 | `dfdd41a6` | without the pause | with it |
| --- | --- | --- | --- |
| p95 of all blocks, s | 0.97 | 0.99 | 0.86 |
| on sound machines: the median calm block's p95, s | 0.70 | 0.67 | 0.68 |
| the block after the restart | 1.02 | 0.91 | 0.88 |
| the block after the heal | 1.09 | 1.10 | 0.78 |
| returning nodes ready: median, p95, s | 6.4, 9.3 | 5.6, 7.8 | 5.6, 7.4 |
| promises broken | 5, by six voters | none | none |

So the restart's gain is the cheaper meetings', and the heal's is the pause's. The calm blocks' upload did not fall: spare stripes waited for 6 blocks of 21, and the push was 1.44 to 1.56 either way.

| `vote-storm`, seed 3; seconds | `dfdd41a6` | the build |
| --- | --- | --- |
| **p95, on all machines and on the sound ones; the limit is about 0.6** | **5.43, 2.43** | **2.93, 1.93** |
| the typical arrival; the slowest 1% | 1.60; 8.81 | 1.27; 6.06 |
| *When half of the nodes, 90% and the last had the median block* | | |
| on the producer's disk | 0.78 | 0.38 |
| first word of it | 1.02, 1.11, 2.19 | 0.71, 0.78, 1.48 |
| enough shreds | 1.55, 2.58, 12.2 | 1.18, 1.92, 9.27 |
| saved | 1.59, 3.02, 12.5 | 1.24, 2.01, 9.36 |
| *Means of the first 90%, and of the last tenth* | | |
| waiting for the producer | 0.62, 0.62 | 0.38, 0.38 |
| waiting for the first relay | 0.22, 0.34 | 0.18, 0.26 |
| waiting for shreds | 0.74, 4.13 | 0.65, 2.55 |
| computing; on disk | 0.03, 0.13; 0.02, 0.10 | 0.02, 0.11; 0.02, 0.08 |
| within those, waiting for a processor | 0.29, 2.82 | 0.22, 1.52 |
| beside those, sending | 0.06, 0.02 | 0.06, 0.03 |
| their machines: user code; kernel; stolen; idle, % | 48, 43; 31, 28; 6, 25; 15, 5 | 45, 41; 32, 31; 6, 20; 17, 7 |

The last tenth were on machines that their hosts starved. A third of the others' time was the producer's.

### The producer's own save

On a sound machine it grew from block to block: 0.02, 0.31, 0.57, 0.38 and 0.68 s. The machines' idle moments came 3.4 s apart, on a chain with a block every 3 s.

A local socket holds 200 KB, so a block reached its node in eight steps, and at each both ends waited for a processor. Nodes [pause their votes](votes-storm.md) for a block by when the last ones were published, and a node counts that from when it has the body.
So a slow hand-over moved the next pause later, which left the next hand-over on a full machine.

The client now asks for a send buffer of 2 MiB. With 51 real nodes in a storm on three cores, the median hand-over fell from 0.16 and 0.42 s to 0.001 and 0.07 s, on two seeds. That load is at a tipping point, so the blocks' own times there say little.
It needs the `wmem_max` that the manual asks for. The Rust client does not do this yet.

## The third question, written before the run

What does the finished work give at full size, beside `dfdd41a6` on the same machines? The trusted nodes' load, the peers that a start meets and the depth of the push all grow with the network, so 2,000 nodes do not answer it.
125 machines run the bare sender, and then `machines-restart`, `mass-faults`, `vote-storm` and `all-restart` once with each build.

This cost 389 core-hours. The build was `7a491062`, and [the performance page](../docs/performance.md#real-on-many-machines) has the results. The seeds were 10201 to 10204, with `--join 30s --settle 20s --set warmup=9s`.
`machines-restart` had `duration=45s`, and the storm `drain=20s`. The build went first in all but `mass-faults`. Each ran under its own lab, and the release's polls readiness, so it misses short lapses.
The build's lab also has the client's larger send buffer and cheaper readers of votes, so some of the storm's gain is theirs.

The bare sender's median machine had all its bytes after 0.71 to 1.13 s, by its slowest connection. 95% of the files were synced after 0.49 to 0.58 s. With 0.15 s for the first shreds, the limit is about 0.65 s.

| the build; seconds | `machines-restart` | `mass-faults` | `vote-storm` |
| --- | --- | --- | --- |
| **p95 of all blocks; the limit is 0.65** | **1.80** | **1.15** | **2.88** |
| the typical arrival; the slowest 1% | 0.65; 2.09 | 0.69; 1.42 | 1.49; 7.87 |
| *When half of the nodes, 90% and the last had the median block* | | | |
| on the producer's disk | 0.01 | 0.01 | 0.22 |
| first word of it | 0.14, 0.20, 0.65 | 0.15, 0.20, 0.39 | 0.45, 0.54, 3.23 |
| enough shreds | 0.60, 0.83, 2.57 | 0.62, 0.82, 1.79 | 1.44, 1.81, 21.1 |
| saved | 0.63, 0.89, 3.40 | 0.65, 0.88, 1.88 | 1.46, 1.86, 21.7 |
| the long tail | 2.5 | 1.0 | 19.9 |
| *Means of the first 90%, and of the last tenth* | | | |
| waiting for the producer | 0.04, 0.04 | 0.02, 0.02 | 0.28, 0.28 |
| waiting for the first relay | 0.15, 0.17 | 0.14, 0.16 | 0.25, 0.42 |
| waiting for shreds | 0.49, 0.96 | 0.50, 0.86 | 0.89, 2.74 |
| computing; on disk | 0.02, 0.04; 0.02, 0.04 | 0.02, 0.04; 0.02, 0.04 | 0.02, 0.11; 0.02, 0.08 |
| within those, waiting for a processor | 0.03, 0.20 | 0.04, 0.17 | 0.26, 1.30 |
| beside those, sending | 0.06, 0.05 | 0.09, 0.08 | 0.06, 0.04 |
| their machines: user code; kernel; stolen; idle, % | 29, 21; 29, 23; 8, 38; 34, 17 | 32, 27; 31, 26; 7, 28; 30, 19 | 46, 44; 31, 28; 5, 15; 17, 12 |

The last were on machines that their hosts starved. Calm blocks on sound machines are at 1.2 to 1.3 times the limit.

## The aims, and what stands in the way

| aim | result | what stands in the way |
| --- | --- | --- |
| No block over 1.3 times the calm p95, in `machines-restart` | **Missed** by one block: 2.2 times, from 2.8. The next was 1.23. | Its producer shared a machine with 79 processes that had started a second before. Its save took 0.40 s, and the first word 0.81. A node that starts knows no rhythm to [pause](upkeep-gives-way.md) by. |
| The same in `mass-faults` | **Missed:** 1.33 after the restart, from 1.9, and 1.5 after the heal, from 1.4. Two blocks during the faults had 1.3. | The gain at the heal among 2,000 nodes did not repeat. Pings for delegates and the polls that readiness needs do not pause; we did not profile this run. |
| Returning nodes ready in 7 s on sound machines, and none late | Met: 6.9 and 5.9 s. | 5 s of it is the wait for silent peers. |
| A confirmation within 20 s of a restart of all | Met: 13.4 s. The release took 29.9 s here. | |
| A reader of the storm takes 0.65 of the CPU | **Missed:** [0.73 to 0.79](storm-roofline.md) without AVX-512, and 0.93 here, where both builds were short of CPU. | The cheaper verifier gains nothing with IFMA. There verifying is 14%, the first touch of memory 12%, and nothing else stands out. |
| The storm keeps its promises, with a p95 of 1.5 s on sound machines | **Missed:** 2.65 s, and 710 nodes there lost over 1%. No block was late on them. | A node takes 88 ms a second, and the tunnels and the lab about a quarter more, of its 100. The pause for blocks leaves 17% idle. On starved machines far more blocks were late than with the release, 587 against 54; those machines differ from run to run, and we did not trace it. |
| A trusted node takes a third of the CPU | Met [on one machine](trusted-summaries.md), with scripted callers: 0.29 at the median, and 0.41 at worst. Over all of `all-restart` the five took 0.54. | That run includes their start, and their relaying of blocks. |
| Calm blocks are no slower, and upload 1.5 | No slower. The upload is **missed** in one run, with 1.58, and met in `all-restart`, with 1.50 over all. | Three calm blocks of twelve took 1.75, and the rest 1.36 to 1.53. Spare stripes waited for 11 blocks of 18. |

### A start that ended too soon

In `all-restart`, one node of 10,000 was ready 4.39 s after the answer that made its quorum, with one peer silent. The checker allows 5 s, less half a second of tolerance. [The simulator](cheap-meetings.md) had shown one such start too.
The node's machine was starved, and its answers of that moment came in bursts 0.1 s apart. A node's clock stands still during a turn, so we suspect a turn of 0.6 s, and a wait that counted from its beginning. It was [traced and fixed](bugs/wait-begins-in-the-past.md) later.

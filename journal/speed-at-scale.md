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

# Ten nodes to a core

Models wrote and measured all of this. [The redesign of the data path gained `larkspur` nothing](where-the-time-goes.md) at 10,000 real nodes.
The aims were 0.8 of `977975b4`'s p95 and CPU with 300 real nodes on 32 cores, 0.7 of its p95 at 10,000, a calm upload of 1.35, and an idle node no dearer.

## What bounds the time

**At 10,000 nodes, the tunnels and the stolen processors.** The records of those runs, by machine and block, in tenths by the median arrival:

| | median arrival, s | upload, MB | stolen | idle, 0.2 to 0.7 s |
| --- | --- | --- | --- | --- |
| the best tenth | 0.70; 0.54 | 200; 194 | 1%; 1% | 20%; 24% |
| the sixth | 0.86; 0.68 | 193; 188 | 6%; 4% | 21%; 18% |
| the worst | 1.55; 1.07 | 93; 110 | 44%; 34% | 13%; 16% |

The second figures are of the first run. Eighty nodes need 131 MB through their machine's tunnel, with no surplus at all. That run's typical node had them 0.43 s after the first word,
which is 2.4 Gbit/s, about what a tunnel carries. A fifth of the processors were idle meanwhile. So we infer that these machines cannot give a median much under 0.6 s, whatever a node costs.
[Half as many nodes behind each tunnel](where-the-time-goes.md#half-as-many-nodes-behind-each-tunnel) later gained nothing, so that was probably wrong. The p95 is the worst tenth's median, which follows the steal (r = 0.75 and 0.86).

**At 300 nodes, the one disk.** Half of the nodes have rebuilt a block at 0.30 to 0.33 s and saved it at 0.47 to 0.51, together with all the others: 450 MB share a few flushes.
With the folders in memory the p95 was 0.45 s, where the simulator gives 0.40, and the release 0.51. So 0.8 of the release's is about the protocol's own time.

## Where the CPU goes

`perf record -a -g`, sorted by stack and by the time within the slot. 300 nodes on AMD EPYC without AVX-512, at `54797c30`, in ms for a node and block.
The floor is [the roofline](relay-profile.md#the-roofline), with [5.4 µs for a vote's signature](vector-verifier.md). It assumes warm caches, and a core with no second thread.

| | in the block's 0.6 s | in all | floor |
| --- | --- | --- | --- |
| votes' signatures | 4.6 | 17.9 | 8.1 |
| the rest of the votes, and their stream | 2.4 | 8.1 | 1.5 |
| checking shreds, and the push's decisions | 5.3 | 5.6 | 1.3 |
| rebuilding and hashing | 4.8 | 4.8 | 2.7 |
| opening, parsing and sealing | 4.5 | 6.3 | 1.2 |
| the socket's system calls | 4.2 | 7.2 | 0.8 |
| sleeping and waking | 5.1 | 12.5 | 1.5 |
| the mesh, the uplink and the chain | 2.6 | 5.5 | 0 |
| the disk | 2.6 | 3.0 | 0.7 |
| the collector | 1.8 | 2.1 | 0 |
| other calls of the API, the read of each block, and the rest | 0.9 | 6.1 | 0.5 |
| **the lab's**: shaper and recorder | 4.9 | 7.6 | |
| **all** | **43.6** | **86.8** | **18** |

The lab's own process takes another 7. No function but the verifier's has over 5%. A short run overstates faults and the collector, since a node keeps bodies for 12 s and votes for 20, and its heap grows until then.

With 40 calm nodes on four cores, a node and block take 533 switches and 3,528 system calls: 1,239 `epoll_pwait`, 926 `clock_gettime`, 411 `recvmmsg`, 319 `timerfd_settime`, 123 `epoll_ctl` and 108 `sendmmsg`.
With 100, a node has 298 turns for a block. Of those 54 read shreds, 34 read votes, and 53 find nothing: the shaper wakes when a packet really comes, and again when it is due.
We left the lab as it is, so both builds are measured alike.

## What was kept

*A* and *B* are simulated: `shared-links --nodes 400 --per-machine 20 --slow-every 10`, 15 s, with 20 nodes and 16,000 packets a second to a link.
*A* has `--slowdown 0.8` and 550 Mbit/s, and is bound by its links, as the real machines were. *B* has 1.2 and 600, and *C* 1.3 and 750. Those are bound by processors, and pull far more than the real ones did.

| change | by itself |
| --- | --- |
| **No stand-in for a member of a crew that only lags.** Each sender had its own view of who lags, so half of the last hop went through stand-ins, each with a tick of its own. | *B*: 16.9 batches a second fall to 9.4, all sends from 78 to 72, and the p95 from 1.01 to 0.98 s. Nothing in *A*. |
| **The tick doubles** from a few ms of lag at a quarter of the neighbours. | With the next row, *B*'s batches fall further to 6.3, and its sends to 68. Its vote p95 goes from 1.25 to 1.30 s. |
| **Bunched votes count as no rise of the load.** At first the longer tick saved nothing in its test, 759 runs against 805. Some nodes took a bunch for a peak, and drew a second relay. | That test then has under 0.6 of the runs. |
| **A lag under 20 ms leaves the push lean.** | Not measured alone. With the others, simulated at five nodes a core, the upload goes from 1.38 to 1.35 at the same p95. |
| **Huge pages** for the first 64 MiB of the heap. | Real, side by side: 53.2, 55.6 and 57.9 ms against 54.3, 58.1 and 59.8, for 1 to 4 MB more. Not tried on a host whose memory is fragmented, where a fault may wait for compaction. |

Calm simulated runs of `larkspur`, `fast-chain`, `small-blocks` and `fast-chain-faults` give the same figures as before. The simulator's costs were left alone: the pages change them by less than their error.

| simulated, before and after; one seed each | p95, s | sends | vote p95, s |
| --- | --- | --- | --- |
| `larkspur`, 300 nodes, 10 a machine | 0.438, 0.436 | 50, 47 | 0.50, 0.48 |
| 20 a machine | 0.807, 0.768 | 66, 56 | 1.00, 1.09 |
| 200 nodes, at `--slowdown 2 --slow-every 4`; 3 and 1 late to be ready | 2.03, 1.94 | 57, 52 | 1.82, 1.98 |
| `vote-storm`, 100 nodes, at 1.3 | 0.654, 0.650 | 133, 132 | 0.82, 0.77 |

## The result

`larklab run scenarios/larkspur.toml --nodes 300 --set warmup=3s --set duration=15s --set drain=3s`, in turn with `977975b4` on 32 cores without AVX-512, after one run each to warm up.
The build, `48a6d586`, has other work too. Ratios are of the medians.

| | `977975b4` | `48a6d586` | ratio | [before](data-path.md#three-hundred-nodes) | aim |
| --- | --- | --- | --- | --- | --- |
| CPU for a node and block, ms | 82.1, 82.4, 82.9 | 73.5, 73.1, 73.6 | **0.89** | 0.97 | 0.8 |
| p95, s | 0.636, 0.661, 0.659 | 0.565, 0.605, 0.606 | **0.92** | 0.89 | 0.8 |
| upload | 1.42, 1.42, 1.44 | 1.36, 1.36, 1.33 | | 1.42 | 1.35 |
| vote p95, s | 0.58, 0.59, 0.64 | 0.46, 0.53, 0.46 | | | |

So the CPU fell, the p95 did not, and all three aims are missed. An earlier sitting, at `8ebe0a2d`, was disturbed by the host in all runs but the last, and gives no fair ratios. Each cell has the release first.

| run | seconds that the host kept the 32 cores waiting | p95, s | CPU, ms | upload | vote p95, s |
| --- | --- | --- | --- | --- | --- |
| first | 268, 226 | 1.54, 0.87 | 106, 78 | 1.39, 1.40 | 1.41, 0.82 |
| under the profiler | 236, 168 | 1.14, 1.04 | 96, 82 | 1.39, 1.43 | 0.93, 0.93 |
| folders in memory | 28, 1 | 0.51, 0.45 | 81, 76 | 1.43, 1.35 | 0.59, 0.48 |

Three networks of 24 real nodes side by side on four cores, with AVX-512 off, three times: the release took 59.7, 63.7 and 63.8 ms, and this build **0.89, 0.87 and 0.91** of that.
It uploaded 1.28 against 1.38 to 1.44. Its votes took 0.53 to 0.57 s at p95, against 0.44 to 0.66. With two networks of 40, once, it took 0.86 of the CPU and 0.85 of the p95.

Twelve idle nodes of each build, side by side: 1.19, 1.19 and 1.10 ms a second against the release's 1.09, 1.04 and 0.99, and in another sitting 1.02 and 1.21 against 1.04 and 1.20.

**Nothing here was run on separate machines.**

## What failed

The p95 in seconds. Like runs differ by 3 to 5%.

| tried under lag or queues | *A* | *B* | verdict |
| --- | --- | --- | --- |
| nothing | 0.86 | 1.01 | |
| Three stripes take one path | 0.96 | 1.00 | 17% fewer packets of stripes, but the relays' loads are less even. |
| Never over 120%, and no top-up | 0.86 | 1.02 | The upload falls by 0.08 and 0.18. [Real machines had a longer tail with that.](real-machines.md#before-the-proof) |
| The same at 108% | 0.91 | 1.01 | |
| A Done may wait | 0.90 | 0.99 | It hardly can: its deadline has passed by then. |

| the same in *C*, seeds 1 to 3 | | verdict |
| --- | --- | --- |
| nothing more than the first, second and fourth changes above | 1.05, 1.14, 1.16 | |
| Three in four Dones are left out, and no silent member is suspected | 1.01, 1.07, 1.16 | The bound on any such change. It uploads 0.13 more, and needs a new ability. |
| A node that is slower than its neighbours asks for a lean push | 1.13, 1.17, 1.25 | |
| Polls avoid peers that lag | 1.05, 1.10, 1.19 | |
| Votes pause for three lags longer | 1.08, 1.11, 1.13 | |
| They pause from when a block is due | 1.08, 1.09, 1.23 | Votes take 0.2 to 0.4 s longer. |
| The last hop pauses too | 1.09, 1.08, 1.18 | One run lost votes. |
| The last hop leaves every 40 ms | 1.12, 1.11, 1.19 | |
| [Members take turns](alternatives/shared-processors/members-take-turns.patch), within twice their lag; four times | 1.06, 1.12; 1.15, 1.15 | The early ones were to finish sooner, and the last no later. |
| A member's stripes wait for its lag, to leave together | 1.08, 1.10 | |
| The surplus waits for two lags and queueing delays | 1.08, 1.09 | |

**Wrong guesses.**

- We took half of a spread's CPU to be the votes', since machines are a third busy between blocks. But votes already pause under lag. With none at all, *A* goes only from 0.88 to 0.81 s.
- We expected a smaller surplus to free the tunnels. Any *k* shreds will do, so a byte that comes before a node is done is not wasted. The surplus costs upload, and hardly any time.
- We expected twice the batch to take a third off the verifier. Side by side it took 12.3 ms against the release's 12.7. Decoding a point and hashing cost the same in any batch, and from 160 votes on there are four times the buckets to add up. What is saved is packets and wake-ups.

**Waking for lost addresses only when one is due** takes an idle node from 1.02 and 1.21 ms a second to 0.87 and 1.00. It was merged, and taken out again:
the overlay's tests then draw other chances, and two fail. `TestANodeThatLosesAllItsContactsFindsTheOneNodeOnItsSide` misses its 5 s on 7 of 16 seeds without the patch, and on 8 with it.
Where we looked, the node needed up to 8.7 s, or had never heard of the other. That [has been mended](bugs/deserted-node-keeps-its-dead-contacts.md), and the change is back.

At `979fc524`, three networks of twelve idle nodes of each build, side by side on a busy machine, took 0.95, 0.93 and 0.98 ms a second for a node. The release's took 1.04, 1.15 and 1.09.

## What stands in the way

A node still takes about four times the floor, in a hundred small pieces that all run cold. The next step that could matter is fewer packets that carry no block, which are 110 of about 160 for each:
one poll for heads and votes together, and Dones only when they stop something. By the bound above, the second is worth about 3%.

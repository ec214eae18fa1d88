# A data path that uses four cores

[relay-profile](relay-profile.md) has the problem, the method and the roofline. Models wrote and measured all of this.
The aim was 2.5 times a relay's rate (twice with 128 KB), at 0.6 of its CPU for a megabyte, and 0.7 on a producer and a leaf. "CPU" is ms for each MB.

## The result

[The runs](../docs/performance.md#what-a-relay-carries) are of `2029a439`, on a virtual machine with AMD EPYC cores that have VAES and **no AVX-512**. That commit also has the work on the two ends and on overload.
These are ratios of medians to `977975b4`, with misses in bold.

| block | rate | CPU: relay | producer | leaf |
| --- | --- | --- | --- | --- |
| 128 KB | 2.8 | **0.64** | **0.94** | **0.74** |
| 1.5 MB | 3.5 | 0.59 | **0.80**; 0.57 with header version 3 | 0.47 |
| 16 MiB | 3.5 | 0.56 | **0.86** | 0.46 |

The worst round, in which the host held processors back, gave the relay 0.70, 0.63 and 0.58. At 313 MB/s it sends about 9 Gbit/s.

## The first series

Two runs of 2 s at 1.5 MB, in one order and then in the other. **Each row includes those above it**, and none was measured alone on main. Differences under a tenth are noise.

| patch | change | MB/s | relay's CPU |
| --- | --- | --- | --- |
| | `1e155704` | 68, 77 | 12.8, 13.0 |
| 1 to 3 | Shreds are coded by hand, a run is one vector, and a stripe leaves the core as one run. | 99, 90 | 11.6, 12.4 |
| 4 | The manifests of joined stripes go first, so their shreds are one packet. | 109, 101 | 10.6, 11.4 |
| 5 | Under load a second goroutine seals and sends. | 109, **27** | 10.9, 12.0 |
| 6 | AES-GCM with VAES. Alone it seals a shred in 297 ns, against 463. | 109, 95 | 11.1, 11.3 |
| 7 to 9 | Less repeated work; sending and jobs go on between the reads of a long turn. | **43, 43** | 11.8, 13.4 |
| 10 | Several goroutines open and hash a large read. | **62, 18** | 11.4, 13.2 |
| 11 | On one site, a producer's blocks share one window of handoffs. | 132, 140 | 12.0, 11.3 |
| 12 | 4 MiB share a sync. | 137, 144 | 11.4, 11.0 |
| 13 | The push stays lean while all data arrives: 3.55 bytes sent for each saved, against 4.0. | 160, 153 | 10.0, 10.4 |
| 14 | Threads under load give up the timer slack. | 178, 201 | 12.3, 11.4 |
| | the roofline, on Ice Lake with AVX-512 | | 4.8 |

Without 11, the patches 5, 9 and 10 make the rate collapse. The cipher of 6 was [replaced](vector-cipher.md), and 12 gave way to [batches that follow the disk](batch-size.md): it is in [alternatives/data-path-2](alternatives/data-path-2).
Together they reached 2.3, 2.45 and 1.9 times the rate for the three sizes, at 0.76, 0.83 and 0.89 of the CPU.

How the bottleneck moved:

1. With a sender the event loop used 0.6 of a core, and the rate hardly rose. The link was a wrong guess, since trains measured 8 Gbit/s, and a store in memory was no faster.
2. The relay lagged by 30 ms. A turn read 4,096 datagrams before it sent anything, so the two goroutines took turns. Patch 9 ends that.
3. Each block had its own window of 3 MB, so the relay's socket overflowed, and reroutes and pulls followed. With 20 blocks in flight the rate was 14 MB/s. With patches up to 13 it is 162, and the socket drops nothing.
4. The profile then showed the owner opening nearly every read alone. Go's runtime naps for 3 µs before it takes a goroutine that was just woken, and **the daemon's timer slack makes that nap a millisecond**. That probably also held back the earlier reader and second sender.

A reader that owns the socket was not built again. The owner reads, shares out the arithmetic and waits for it, so keys need no lock and a small read wakes nobody.

## The second series

One to three runs of 3 or 4 s at 1.5 MB, on several machines of one kind. **Each row includes those above it**, so the shares of the profile are the better guide to one change by itself.

| change | MB/s | relay's CPU | in the profile |
| --- | --- | --- | --- |
| the first series without 6, 12 and 13 | 169, 184 | 13.2, 12.5 | |
| [One pass of AES-GCM](vector-cipher.md), in place. Shreds that come together are taken in one step. Trains go through the sender. | 163, 162, 183 | 11.8, 10.8, 10.3 | Sealing falls from 20% to 15%, and opening from 7% to 4%. Receiving without its arithmetic falls from 18% to 16%. |
| A fast link gets no wider margin than a slow one. Shreds are sealed from their place. Less is spent on each stripe, and the openers wait until the owner is behind. With two lanes of SHA-256, from the work on the ends. | 277, 275, 280 | 8.4, 8.3, 8.2 | The estimate goes from 5.9 to 12 Gbit/s. Hashing falls from 15% to 10%. |
| No more is sent for lateness (13), from the work on overload. | 283, 314, 313 | 7.9, 7.0, 7.4 | |

**The rate did not move with the cipher, because the link's estimate bound it.** The relay sent 5.2 Gbit/s, and believed 5.9. The longest train crosses 10 Gbit/s in 240 µs, and its lower bound added 200 µs for the host's gathering of arrivals.
But a host that gathers makes clumps, which the bound counts already. So the margin is now at most 4% of the train, as it always was on slow links, and no train counts as shorter than 200 µs. That caps the estimate at 12 Gbit/s.
Where a host gathers for up to 200 µs, a test finds the bound at most 12% too high. Simulated gigabit links that are not declared now believe 903 to 962 Mbit/s.
We also considered raising the rate while a full uplink loses nothing. That is a second controller beside the gauge, and was not built. So jitter, or peers that are all slower, still hide a fast link that is not declared.

**One step for a stripe gained less than we had guessed.** We had put 3.8 of 10.7 ms down to code that runs for each shred. Most of it runs for each stripe: its manifest is parsed, proved, measured, stamped and coded again for each copy.
The first datagram of a run passes every check as before. Others follow it only if they have the same keys, address and block, the next counter, and came within a millisecond. So loss and reordering reach the estimator one datagram at a time, and so does a slow link's spacing.

**A fault of the first series.** It sent the manifests of three stripes ahead of all their shreds, which the simulator does not model. A delegate takes 20 ms of silence for the end of a stripe. Behind 15 Mbit/s it would have acked an empty one, and been sent it again.
We found that by reading. A manifest now leads by no more than 5 ms of the peer's downlink.

**Tried, and dropped.**

- A second kernel for two lanes of SHA-256 was written at the same time as the one that was merged. It took 0.91 µs for a shred, against 1.10, on Sapphire Rapids.
- Keeping a proof's encoding beside it would spare coding it for each copy. But whoever changes a copy of a proof would then send stale bytes, so the coder was made faster instead.

## What remains

A relay's 8.3 at 1.5 MB, before the last row above, when it sent four copies:

| work | CPU | roofline |
| --- | --- | --- |
| sending: system calls, which on loopback include the delivery | 1.9 | 0.94 |
| sealing and opening | 1.6 | 0.9, with the new cipher |
| SHA-256, without AVX-512 | 0.9 | 0.8 |
| the disk | 0.6 | 0.46 |
| receiving: system calls, and the copy into the block | 0.4 | 0.2 |
| each stripe's manifest, plan and place in the uplink | 1.6 | 0 |
| the runtime, and the rest | 1.3 | 0 |

So 7.4 is 1.5 times the old roofline of 4.8, and 2.2 times the 3.3 that the faster arithmetic allows. The one sender is the next limit: it took 3.2 ms for each megabyte of blocks, or 0.9 of a core.

**Blocks of 128 KB** have stripes of four shreds, so they pay four times as often for a stripe, and twelve times as often for a signature and a sync. No function has over 6% of that profile.
Keeping 4 MiB of small bodies in stock, and the refs of four headers, came after the result above. On two shared cores that took a leaf from 10.0, 9.9 and 10.7 to 9.1, 9.5 and 9.6, and the relay from 19.9, 19.3 and 21.4 to 18.4, 19.3 and 19.4.
On the benchmark's machine the host disturbed two rounds of three, and the relay had 15.0, 14.7 and 17.9 before, and 14.5, 17.2 and 17.0 after. So no gain is shown for it.
The next step is for a relay to take all the stripes that one peer hands it together as one duty, or for the header to name a longer stripe. **A producer** with header version 2 must code and hash all the parity before it signs, which is 38% of its profile.

## Three hundred nodes

`larklab run scenarios/larkspur.toml --nodes 300 --set warmup=3s --set duration=15s --set drain=3s`, three runs in turn on 32 cores. The lab's nodes take the same path as the product's.

| | `977975b4` | `d7ec7a97` | ratio | aim |
| --- | --- | --- | --- | --- |
| CPU for a node and block, ms | 93.5, 80.9, 77.6 | 82.7, 78.1, 77.2 | **0.97** | 0.8 |
| p95, s | 0.72, 0.67, 0.60 | 0.62, 0.60, 0.59 | **0.89** | 0.8 |
| sends a second | 56, 56, 59 | 66, 66, 66 | | |

**The bytes' path cannot bring that to 0.8.** With 40 nodes on four cores, the cipher is 3.5% of the profile, and hashing and decoding 7%. Votes have 15%, HTTP 12%, Go's scheduler 13% and the lab's shaper about 7%. Only one function has over 3%.
Everything runs cold: opening a datagram takes about 800 ns there, and 210 in a loop.

We had guessed that a node wakes several hundred times a second. It has 107 turns, of which 53 read a datagram. Letting datagrams wait for 6 ms instead of 2 left 95 turns, and the CPU where it was (74.7 against 73.9).

## An idle node

Twelve idle nodes of each build side by side, for 40 s, three times.

| | CPU, ms a second | switches a second |
| --- | --- | --- |
| `977975b4`; with the data path | 1.61, 1.53, 1.51; 1.67, 1.64, 1.77 | 19.6, 19.9, 18.9; 20.8, 21.1, 20.6 |
| `977975b4`; with one beat too | 1.85, 1.91, 1.88; 1.81, 1.81, 1.75 | 18.6, 17.6, 17.4; 15.5, 15.2, 14.8 |

The rise was not traced to one change. Four chores had timers of their own, and each of Go's timers wakes about three threads. They now fall due together, and a read of one datagram is not opened ahead.

## The simulator

Its [table](../internal/lab/sim/cost.go) had 3 µs for any datagram in, and 1.2 µs out, all on the owner. It now prices manifests and shreds apart, by the profile above, and has the sender and the openers. Other datagrams cost what they did.
It does not model that manifests go first, nor that shreds are taken in one step. The tests of real nodes in virtual time do both.

The new prices move seeds. While they were tried, 2034 was ready 0.1 s late once, and `210200f`, `3094f` and `77300016f` passed or failed by turns. None of those was traced.
Seed 18 of `TestABlockKeepsItsMeanAsMostNodesRestart` failed once. Of 400 seeds of that test, 5 failed with the new prices and 4 without, so that bug is not theirs. After later changes to the push none of the 400 failed, and we do not know which ended it.

## Tests

- `TestHeavyBlocksArriveWholeWhileNodesFail` runs the sender and the openers on four processors, while nodes go deaf, mute and restart. It passes with the race detector, and so did eight raced processes of the lab with blocks of 3 MB and a kill.
- One run of the clients' record passed while its nodes were upgraded from `977975b4`.
- **Not run:** a real network card, a link without GSO or GRO, AVX-512 in the relay's benchmark, and ARM. A thread that has worked under load keeps its short timer slack, which has no test.

## Measured again

At `b1ed9d1a`, three runs of 4 s in turn with `977975b4`, after one to warm up, on the same kind of machine. Ratios are of the medians.

| block | MB/s: release | now | ratio | CPU against the release's: producer, relay, leaf |
| --- | --- | --- | --- | --- |
| 128 KB | 41, 44, 42 | 115, 135, 130 | 3.1 | 0.88, 0.59, 0.74 |
| 1.5 MB | 100, 86, 93 | 303, 318, 292 | 3.3 | 0.87, 0.61, 0.51 |
| 16 MiB | 97, 88, 102 | 303, 311, 299 | 3.1 | 0.92, 0.61, 0.53 |

So the relay's CPU is at its aim of 0.6, on either side of it from one sitting to the next. A producer with header version 2 is not.

At `6320ab0f`, with TCP, large votes and huge pages, in the same way but with no run to warm up:

| block | MB/s: release | now | ratio | CPU against the release's: producer, relay, leaf |
| --- | --- | --- | --- | --- |
| 128 KB | 41, 38, 45 | 136, 140, 133 | 3.3 | 0.79, 0.52, 0.68 |
| 1.5 MB | 92, 88, 85 | 275, 313, 302 | 3.4 | 0.81, 0.56, 0.47 |
| 16 MiB | 92, 102, 89 | 313, 317, 325 | 3.4 | 0.89, 0.57, 0.48 |

The ratios moved mostly because the release took more in this sitting. The build's own CPU is within 5% of what it was.

One more look at a producer with header version 2, at 1.5 MB with AVX-512 on a busy machine, had only 91 samples: 37% hashing, 20% system calls, and under 6% for any other function. It showed no safe gain, and nothing was changed.

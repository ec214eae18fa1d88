# Waiting for nodes that are a little slower

[The window](overload.md#the-window) follows the middle of the network. A node that is slower than that overflows its socket, gets [a gap in every stream](behind.md#gaps-in-every-stream), and goes unready.
The aim: offered twice its capacity, a network delivers 90% of it to every node, and no slow or hostile minority holds producers back. Models built and measured all of this. The code is `bulk/window/laggards.go`.

## The result

`bench/overload`: 16 real nodes with a core each on an idle machine, 1,024 keys, blocks of 2 KB. `-slow 0.3` stops one node for 6 ms of every 20. These are blocks a second that reached every node, in three runs in turn.
They are of the fifth to ninth second, or with a star of the first five where the run was cut off sooner. Bold runs had a node unready.

| one node is stopped for | offered | `cbe0edd5` | `690108af` |
| --- | --- | --- | --- |
| none of the time | 5,000 | 2,789, **584**, 2,809 | 2,519, 2,729, 2,689 |
| 30% | 5,000 | **21**, 699\*, **8** | 2,641, 2,458, 2,382\* |
| 30% | 2,100; 1,800 | 2,077; 1,800 | 2,045; 1,801 |
| 60% | 5,000 | 269\* | 476\* |

At the median a block took 0.31 to 0.44 s among equals, from 0.52 to 0.59. In earlier runs of 15 s, the node at 70% had lost no datagram, and the network ended at 2,024 and 2,055.

Ten minutes, one run each, with all nodes and the generator on four cores of a busy machine:

| load | best short run | offered | delivered in all; first and last minute | unready; votes lost | MB, first and last minute |
| --- | --- | --- | --- | --- | --- |
| one producer of 1.5 MB, 4 nodes, MB/s | 124 | 248 | 107, or **86%**; 116, 104 | never; none | 441, 450, and 493 at most |
| 1,024 producers of 1 KB, 16 nodes, blocks a second | 684 | 1,400 | 564, or **82%**; 600, 510 | never; none | **144, 425** |

Neither collapses, and each refusal was a 429 with a time to retry. **Both miss 90%.** Short runs at the doubled load gave 118 MB/s and 612 blocks, so refusing costs 5 and 11% here, where the generator shares the cores.
The slowest vote took 2.7 and 7.3 s.

## Why the middle was not enough

A block brings a node ten datagrams: three manifests, three shreds, 1.3 Haves, half a Record, and audits, receipts and Dones. So the socket's 8 MB hold about a quarter of a second, and the window asked for a queue of 200 ms.
A node has no room to be slower than the median, and one pause of its collector can start the fall.

## What each change gains

One run each, of the last 7 s of 15 to 23.

| | equal nodes | one at 70% |
| --- | --- | --- |
| a slack of 200 ms | 2,225 | 39 |
| 50 ms | 2,368 | 99 |
| 20 ms | 2,373 | 72 |
| 50 ms, and pauses for a peer that is two spans behind | 2,262 | 2,055 |
| **50 ms, and three spans** | 2,503 | 2,024 |

- **A wrong guess: that a short queue leaves headroom.** The processors stay 97% busy at 20 ms. It costs no rate, halves the delay, and leaves the socket room for a laggard, but saves none.
- **Pauses at each producer's own pace** ([the patch](alternatives/pauses-of-its-own.patch)) ran for twice as long as they had paused. They drifted apart within a second, and any producer that ran filled the network alone. So the wall clock sets them.
  Clocks that differ by tens of milliseconds will lose the gain in the same way. That was not measured.
- **Waiting for as long as most nodes lag** ([an earlier patch](alternatives/wait-for-the-slowest.patch)) has no bound, since a lag is remembered for 4 s.
- **A floor at a share of the capacity** needs that capacity, which nobody can see while all hold back. It was not built.

## What a minority can do

An honest slow node and a liar look the same, so the bound is in time: a third, and only while the majority's own window is limiting and processors are short. A very slow node is left after 5 s.
A test of the window holds both for receipts that are 50 to 950 ms late. It first found a liar taking 84%: its clock stood before 1970, where a remainder is negative. The gap between two pauses is now kept by the monotonic clock.

In that test a node keeps up at 85% of the speed and not at 78%, since the majority works off its queue in half of each pause. A real one manages 70%, probably by larger batches and by relaying less.

## What stands in the way

Both were taken up later, in [swamped](swamped.md) and [collector-and-index](collector-and-index.md).

- **A node at under about two thirds of the speed** still stops delivering while the load lasts. The others go on. Among six nodes on three cores, one that was stopped for 70% of the time delivered 42 blocks a second,
  and 343 if it [refused pushes behind a gap](alternatives/pushes-in-order.patch). That patch is still out: where all nodes lag, one reordered block would turn a key's pushes into pulls, and that was not tried.
  The cure is for such a node to stop its pushes and pull ranges of blocks, which changes the wire.
- **Memory follows the blocks that are retained.** A profile has 470 bytes for each: 240 of header, 135 of entry, and 80 in lists and maps. No other growth showed, but for labels that kept their HTTP request, which is fixed.
  So it levels out only after 90 minutes, at 6 GB for 2,400 blocks a second. A block's CPU rose by 18% in the ten minutes, mostly once the heap was at its limit, which we put down to the collector. The index would have to move to the disk.

The long run also logged `timers keep firing at one instant`. That was no loop: a late turn found 4,096 timers due. Only those that were set in the same instant count now.

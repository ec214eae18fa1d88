# Why a node that falls behind stays behind

With 1,024 producers of small blocks, what reached every node fell from 2,000 a second to 29 and 290 in two real runs of three ([overload](overload.md#the-window)). A simulated node at half speed saved a quarter of what the others did.
We took those for one fault. **They are two.** Models traced and measured both. The first is fixed, and the second [for nodes that are only a little slower](laggards.md).

## One job for each turn

Among eight simulated nodes a block was received in 5 ms and written in 8, on average, and waited 0.9 s to be rebuilt. With the patch below it waits 8 ms.
A worker gives way after each job, so that on one processor the owner does not wait for its whole queue. The owner then reads all that the socket holds.
So a turn begins many blocks and ends one. The later the node, the longer its turns, and the fewer blocks it finishes: a receive livelock.

The patch lets each worker go on for as long as the owner's last turn took. After a short turn it gives way after each job, as before.

| blocks a second, or saved | before | with the patch |
| --- | --- | --- |
| real, 16 nodes with a core each, 4,000 offered: the first 4 to 5 s | 315, 323, 287 | 2,708, 2,690, 2,694 |
| the next 4 to 5 s | **52, 55, 71**, and nodes go unready | **2,546, 3,046, 2,704**, and none does |
| real, the same cores but `GOMAXPROCS` 4, over 16 s | 1,741, 1,856, 1,947 | 1,908, 1,884, 2,004 |
| that, with a busy loop on one node's core | 1,900, 2,203, 476 | 179, 1,092, 1,987 |
| simulated, eight nodes for 8 s: saved by the one at half speed | 423 | 2,549 |
| and by the others | 1,420 to 1,595 | 2,655 to 2,716 |

The real runs are `bench/overload` on an idle machine of 32 cores, three of each in turn. Those of the first two rows were cut off after about 13 s, so their final check of the streams did not run.
Only one of them printed a third line, with the patch: 1,882, and a p99 of 4 s. So it may well meet the second fault later. Large blocks and votes were not measured with it on real nodes.

**The benchmark hid this.** It gave each node four processors, whatever its cores. The command takes no more than it has cores, so a real node on one core was far worse than any run had shown.
We measured the third and fourth rows first, saw no gain, and nearly dropped the patch as a cure for the simulator alone. The benchmark now does as the command does. The earlier figures for nodes with one or two cores are with four processors.

## Gaps in every stream

This is the fault of the earlier real runs. Seven nodes had a core and four processors each, and 448 keys offered 1,200 blocks a second. One node was stopped for 20 ms of every 35, from about the fifth second.
The machine was busy, and the nodes ran at idle priority. Three runs of each in turn:

| the slow node, after about 22 s | before | with [the patch](alternatives/pushes-in-order.patch) |
| --- | --- | --- |
| datagrams lost in its socket | 57,104, 51,766, 56,563 | 20,634, 11,737, 6,323 |
| blocks saved | 11,978, 12,599, 10,501 | 8,059, 8,790, 7,031 |
| of those, before their key's first gap | 4,289, 5,734, 4,849 | 7,028, 7,433, 6,713 |
| blocks a second that reached every stream, in the last 4 s | 22, 24, 5 | 191, 171, 198 |
| MB pulled | 0.26, 0.31, 0.20 | 3.3, 4.3, 0.8 |

The node hardly saves less for its processor time. **It saves the wrong blocks.** Its socket drops at random, so each key soon has a gap, and no stream passes one.
It pulls next to nothing, probably because a pull waits for six of its lags, and answers meet the same full socket. In a run at 3,000 offered, the search for a flight to end also took 7% of its time.

The patch refuses a pushed block that follows a gap, before its signature is checked, while the node's lag is over 0.5 s. Streams then move eight times as fast or more, **but the node saves a third less,** and has more to pull once the load ends.
It is a sketch with a constant of its own, and no simulated test was run on it. Nor can any order let a node keep up with more than it carries: for that, producers must [wait for it](overload.md#the-window).

## What it was not

- **The lost block of the ten-minute run** was the benchmark's doing, as guessed. It punches out all but the newest GiB of segments. The store's scan begins its first pass ten minutes after the start, at the lowest number, and sets aside what it cannot read.
  That fits both the moment and the number, 1. We read this in the code, and did not repeat the run.
- **The starved machine among 10,000 nodes** did not cause the rise in `shred_of_unknown_block`, from 33,000 to 97,000. Its 80 nodes counted 222 of them, and 253 in the run before.
  They pulled 190 blocks, had 2,839 chunks that they no longer awaited, and got five times the duplicate votes. Why their blocks took 11 to 15 s is not traced.
- **The restart of a slow machine** is not the first fault. Twelve seeds of `NodesThatShareASlowMachineAreInTimeAfterItsRestart` had 434 late arrivals without that patch and 441 with it, and 11 seeds fail either way.
  With the patch, one node of the first seed was also ready without a block that a first answer had named. That was [a fault of its own](starved-sole-holder.md).

# What the random fault schedules found

All runs are simulated. docs/fault-suite.md says what a seed draws.

## Small blocks

The first 200 seeds gave 80 failures, nearly all in the lab and not the node:

- The simulated application read the store between a sync and the moment that the record heard of it.
- A block that a full disk kept from being published was timed from the first refused call.
- Bit rot in a block that nobody read was expected to heal. The promise is "found on read", so a schedule
  now reads those nodes' blocks once the faults are over.

Four readings of the checker were also impossible to meet; they are in checker.md. With the lab's faults out of the way,
2,000 seeds had 39 failures: those readings, and these faults of the node:

| seeds | fault | fix |
| --- | --- | --- |
| 225, 250 | A peer that had altered bytes was shunned for 10 minutes, also when it was the only holder. | It is the last resort. The hash protects the node anyway. |
| 1621 | After a full disk, a batch of 40 blocks was retried with several slow syncs each: 20 s. | A failing disk is tried with one block. |
| 317, 1259, 1452 | Two nodes of a tiny network never met, and were alone when the bootstrap nodes died. | The overlay meshes small networks. |
| 311, 541 | A producer signed numbers again above a hole. | See confirmation.md. |

A later run of the same seeds, after other changes had shifted their timing, found two more:

| seeds | fault | fix |
| --- | --- | --- |
| 1500 | With one block lost everywhere, digests did not cover the blocks above it, so a second hole was never filled. | The digest counts them. |
| 1554 | After a pause the uplink was rated at 0.2 Mbit/s for a moment. What it sent then blocked it for 13 s, at any rate. | The wait shrinks when the rate is corrected. |

## Full-size blocks

With 2,000 small seeds clean we expected little more. 95 of the first 800 full-size seeds failed, almost all by
lateness, and most with beta 1 or a producer on 20 Mbit/s. Small blocks had hidden every weakness in throughput.

| fix | of the 95, still failing |
| --- | --- |
| Keep the shreds that the push brought, and bear reordering and random loss. | 22 |
| Send no stripes to a delegate that has been silent for a second. Serve a scarce block beside pushes. Ask again a peer that lacked a block. | 11 |
| Hold a burst of publishes to the uplink, and let a scarce block use all of it. | 3 |

Runs are chaotic, so each later change moved a few seeds in and out. One that came in, 458, was a real
fault: after a wrong hash the one chosen source hit its ration, and the block was begun again from nothing.

Seeds 593, 669 and 789 still fail, with a block after 10.06 to 11.65 s. In each, a 20 Mbit/s producer is the only
holder of a block while its uplink is full of pushes, beside which repair gets a fifth. Giving repair the same
weight as pushes passed all three and left larkspur's p95 at 300 nodes as it was (0.398 s against 0.399 s). It
gives up the order of the scheduler's classes, and was not adopted with this work.

Of 400 fresh full-size seeds (801 to 1200), two failed, both with beta 1 and by lateness: 840 (12.0 s) and 914
(17.2 s). They have not been examined.

After the two fixes for 1500 and 1554, 669, 840 and 914 passed, which may be luck of timing. 593 took 11.6 s and 789
26 s. Of the 2,000 small seeds one failed: 1738, with a block after 10.04 s. Its cause was not known then.

## The second round

593 and 789 led to [a queue for spare stripes](spare-stripes.md). Then 2,000 seeds of each size were run after
each batch of fixes. Any change reshuffles the timing, so each full-size pass brought two to four new seeds. They
were traced message by message, with a tracer that adds no events: the first one did, and the failures vanished
under it. For that reason 431 (12.6 s) and 1453 (12.8 s), which failed in one pass only, were never explained.

| seed | fault | fix |
| --- | --- | --- |
| small 1738 | Syncs of 463 ms had kept the block in its application's queue for 7.8 s. Then its manifest came after every Have, so the push knew no holder to pull from, and the chain waited 1.2 s for the push. | The push is told who announced a block before it began. The last 2.2 s became 0.08 s. |
| 840 | A node joined inside a partition. The two nodes that it had met died, and it never again tried those that it had only heard of. | A node with few peers keeps such addresses for two minutes. |
| 789, again | A defence against forged headers ignored pushes from every shunned peer. In a network of three, that left a 20 Mbit/s producer to feed both others: 42 s. | Only a peer that forged a header is ignored. |
| 610 | A delivered block rotted on its last disk, and its producer used the number again. The application was not told, though the held successor named the old block. | That is a conflict too. |
| 118 | A request's timeout grew by 20 ms with each chunk, so losing the last of 80 closed the window for 2 s. | A live request times out from its latest chunk. |
| 1642 | The fetch window yielded to the queue that the producer's own push made, and fell to about ten chunks. | The holders of an overdue live block keep 192 chunks among them. Dividing that by all sources was too little: 10.7 s. |
| small 1849 | A restarted holder answered `busy` once for each young block, to read it first: 48 blocks took 12 s. | A scarce block is read and served. |

The first 7.8 s of 1738 remain. The simulated application makes one call at a time, and the ten seconds run
from when it had the block, so a long enough slow disk under a fast enough producer would fail whatever the node did.

**Small seed 475 fails.** Three of four producers return from a partition. The other nodes are then behind on three
producers and stop being ready, as promise 2 asks, and the fourth producer skips a slot in those 0.3 s. The checker
reports a refusal by a node that no fault hit. Counting a node's own confirmed blocks as timely did not change
that, and was dropped. The checker's reading looks too strict here, and has been left as it is.

**The suite itself** ran out of memory at 120 GB on full-size seeds. A producer that was refused all through a
100-minute silence made its body anew for each call, and the stand-in suite keeps every body it is shown.

**A producer that a fault had hit was never asked to publish again.** The suite now requires every offered block
to be confirmed. Of 2,000 small seeds, 65 have a producer that fails this because every copy of one of its blocks
was wiped or rotted, which is excused. A draft also required slots 10 s clear of any fault to be confirmed within
10 s. That found 1849, and then failed 24 full-size seeds; in two of the four that were looked at, the node was still
catching up. The promises set no time for that, so the clause was dropped.

## At the first release

At 3aa02cb, seeds 1 to 2,000 pass at full size, and all but 475 with small blocks. Those are the seeds that the
fixes came from. Seeds 2,001 to 4,000, run once and for the first time, give the true rate: 2 full-size and 6 small
ones fail. The full-size ones, 2255 (`late`, 11.4 s) and 2558 (`late`, 21.9 s), came with those fixes and
were traced later, in [late-blocks](late-blocks.md). The small ones are below.

**3415, `ready_early`: fixed as far as a wait can be.** The only bootstrap node of two came back with an empty disk
and waited 5 s for a caller. Its peer was calling, but with two Hellos every 3 s, so only two fell in the wait. A burst
of loss, on a link that lost 2.7%, took those and the next two. A node that is alone now also repeats its Hello each
second while a dial runs out, which makes four every 3 s. In an overlay test that loses four packets in a row, the
first node went uncalled in 10 of 12 phases before, and in none after. A longer outage still does it: a first node
that hears nothing cannot tell a lost network from a new one.

With that change small seeds 1 to 2,000 pass, and of 2,001 to 4,000 the five below fail. 475 passes by luck of timing,
as its cause is untouched. Of the full-size seeds only 1 to 200 were run again, and they pass.

**3576, `early_confirmation`: open, and a real breach of promise 1.** Of six nodes, producer 2 and bootstrap node 4
return with empty disks at 21.3 s. Node 0 is down until 28.0 s, and all that 1, 3 and 5 send is lost. So 2 and 4 hear
only each other, both report a crowd of 1, and two blocks are confirmed with one witness for three. Their disks, settings
and every packet that they get are those of a new network of two whose other listed keys and second bootstrap address
have not been started. Promise 1 has that network confirm with one witness, and promise 2 has it start. No protocol
can do both on these inputs. Waiting longer would pass this seed and fail a longer partition. The cure is a size that
outlives the disks: a least size in the network file, or counting its listed keys, which stalls a small network
whose listed keys are not all running. Neither was built.

| seed | report | cause | whose fault |
| --- | --- | --- | --- |
| 2032 | `publish_refused` | As 475. Four of five producers return from a partition, the fifth is unready for 0.26 s while it fetches their blocks, and its slot falls in that time. | The checker's reading. |
| 2171 | `lacking` | Block 24 rotted on its last disk, and its number was used again an hour later. Then 25 to 30 left retention while the new 24 had not. The producer, back with an empty disk, began its history at 31 and never asked for 24. | The node's: history has one start, but retention goes by age. Open. |
| 2658 | never confirmed | Block 10 reached a mute producer's disk just as it lost power, so no save was recorded and no peer got it. That disk was then wiped. The suite excuses a block lost everywhere, but looks for it among recorded saves only. | The test's. Left as it is. |
| 3061 | `late`, 18.4 s | A node's disk was empty and full, so it could not start until 27.6 s. All three bootstrap nodes were down from 22.3 to 44.7 s, and the two running nodes had lost their disks, and its address, too. It had the blocks 1 s after the bootstrap nodes returned. | The checker's: it excuses nodes that cannot have met only in a partition. |

Those verdicts did not all hold. 2032 was the node's fault, and 2171 a block pruned early on every node: see
[history-holes](history-holes.md). 3576 is in [lost-disks](lost-disks.md), and 2658 and 3061 in [checker](checker.md).

## Where it stands

Each row is small seeds that had not been run before. The checker [changed](checker.md) between the rows, in both
directions, so they do not measure the node alone. The tiny seeds are those that draw
up to 8 nodes and no long silence, which are much cheaper to run.

| commit | seeds | failed |
| --- | --- | --- |
| c6b89cb, the release | 4,001 to 14,000 | 15 |
| cd59b46 | 14,001 to 22,000 | 5 |
| close to 487b9f1 | 22,001 to 24,500 | 1 |
| a64c614 | 24,501 to 34,500 | 2 |
| a64c614 | the tiny ones of 100,001 to 150,000 | 7 |
| a7c2eb5 | 40,001 to 42,000 | 1 |
| dc40aec | 42,001 to 53,500 | 0 |
| dc40aec | the tiny ones of 200,001 to 250,000 | 3 |
| df684cc | 57,001 to 71,000 | 4 |

Fresh seeds also caught a new fault within minutes: with a [ration for each block](floods.md), an only holder whose
chunks had been lost refused that block for good (22320, 32181, 103785, 147416).

At de30047 seeds 1 to 2,000 pass at both sizes, and 400,001 to 402,000 with votes; each set was run once there.

These still fail:

| seeds | report | cause |
| --- | --- | --- |
| 57729, 61866, 65045, 65315 | never confirmed | The only producer and the only bootstrap node of a tiny network are both wiped. They cannot know that they are not a remnant, so [publishes stay pending](lost-disks.md) until an operator marks a node. The suite does not excuse that. |
| 41563, 105919 | `early_confirmation`, `late` | One burst of loss takes 17 or 23 answers in a row from a joiner, which stays unknown to the network for 13 s or more. The model counts bursts in packets, so more Hellos would pass. They would not help on a real link, and would load a restarting bootstrap node. |
| 211392 | `late`, 14.8 s | A reachable node of six has no session with one behind NAT, and all others go down. Its own reach was still unknown after 30 s. Our reading is that a first check lost its knocks, after which a node is not named to others until a stranger calls. Not fixed. |

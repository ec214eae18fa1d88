# Fifteen of 7,500 fresh schedules are late, refuse casts or upload too much (open)

**Found by** the sweep at `0f7feb3c`. Its two wrong answers are [a restored block](restored-block-shows-a-fork.md) and [an error of the checker](vote-cast-microseconds-before-a-start.md).
These are the others, traced by their records, logs and messages. None loses data. No fix was tried: each that we could think of would make a node ready on less evidence, or is not small.

`9017t` came from a later sweep. Every node lost blocks 1 to 74, and the producer sought each at its 13 contacts, at the rate of Lists. That took 9.6 s, in which later blocks had all their receipts, signed ones too.

## Unready with nothing lacking

| seed | for | cause |
| --- | --- | --- |
| 181100797f, 181100979f | up to 2.8 s too long | Known. A start fetches the burst of a greedy producer on cable, at about one block a second. |
| 181100555f | 1.3 s | A key has forked in a partition. Two nodes have the other branch 2.2 s after the heal, and are unready just as it is complete. Most peers had held it for under 2 s, but a head does not say since when it has a sibling, so `holdsOldSibling` takes the earliest time that is possible. This is 25000170s without the slow disks. |
| 181003613 | 0.2 s too long | A node wakes on the deaf side of a one-way partition. It hears announcements, and nobody hears it ask for their headers. The last that is marked late comes 4 s after the wait for answers, and holds the start for its own 5 s. So the three waits of 5 s add up, on top of the time for the quorum. 151006401 was matched to the same cause. |
| 181003433 | 3.5 s | A one-way partition leaves a node with one peer that hears it, out of 32. When its polls go unanswered it asks the contact that it heard last, but here it hears them all. In 13 s it never draws that peer, and so counts as cut off. It is in a minority of two, but with one confirmation the checker holds it to being ready. |
| 181200595v | until the others return | The checker is wrong. Over half of the nodes are away when a clock jumps by 31 h, so the nodes that wake need [their operator](../../docs/known-issues.md#hangs). The checker lets a node go on among outnumbered peers after a brief pause, and still applies that from a pause 8 s before the jump. The seed passes if that ends at the jump. We did not keep the change, since it asks less. |

Asking the contact that last *answered* should end 181003433. It would keep a node ready for longer in a tiny minority, so it was not built.

## Late

| seed | took | cause |
| --- | --- | --- |
| 181001302, 181002595, 181003981 | until the heal | Known. A partition leaves a producer behind hard NAT with one reachable node. Its blocks are saved there within a second, but receipts that all come through one peer do not confirm. |
| 181100478f | over 10.3 s | Known. The only holder of three blocks is on cable, under 9% loss. For 2 s much of its uplink goes to pushing a new block to peers that cannot hear it. When the partition heals, the one node that had nearly all of the late block shares that uplink with 50 others, and gets nothing more before the holder is suspended. |
| 181001007 | 11.1 s | A node whose syncs take 0.39 s loses its only segment, with about a hundred blocks. It can save nothing for 3 s, and then saves them in a few batches, one producer after another. Two new blocks of the last producer come with the last batch. The node says that it is unready meanwhile. |

## Upload and casts

| seed | by | cause |
| --- | --- | --- |
| 181002872 | a mean of 4.57 for 4 | Seven of 15 nodes lose power 1.9 s before a block, and only four relay it. We matched this to 151002253 by its faults alone: there the relays pushed to the dead. |
| 181500064s, 181500179s | 5.59 for 4, and 3.93 for 3 | Known. A relay or the producer restarts after it has pushed parts of a streamed block, and the same bytes are then published again. |
| 181200860v | 2 casts of 70 | A one-way partition leaves a voter with one peer that acknowledges, and that one is behind NAT. Its handoffs to the others go unanswered, so two casts wait 2 s for credit and are refused. The votes could not have spread, but with one confirmation the checker sees no cause. |

**Test.** `TestFreshSchedulesWithCausesOfTheirOwnKeepEveryPromise`, with `-long`, is expected to fail. It has the seeds that are not marked as known, apart from the checker's error.
They were [later sorted by cause](../fresh-schedules.md#the-older-seeds), into `TestOpenCauses`.

## The sweep by kind

| flags | first seed | schedules | a late block or confirmation | unready with nothing lacking | too much upload | refused casts | a wrong answer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none | 181000000 | 4,600 | 4 | 2 | 1 | 0 | 1 |
| `-full-size` | 181100000 | 1,370 | 1 | 3 | 0 | 0 | 0 |
| `-votes` | 181200000 | 900 | 0 | 1 | 0 | 1 | 1 |
| `-addresses` | 181300000 | 180 | 0 | 0 | 0 | 0 | 0 |
| `-hardship` | 181400000 | 180 | 0 | 0 | 0 | 0 | 0 |
| `-streamed` | 181500000 | 180 | 0 | 0 | 2 | 0 | 0 |
| `-mempool -full-size` | 181600000 | 90 | 0 | 0 | 0 | 0 | 0 |

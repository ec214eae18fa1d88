# Dividing the disk without taking anything back

## The problem

A key could take half of the room, and a removed key's blocks were evicted to give it back. Testers showed three results: [confirmed blocks were deleted everywhere](bugs/removal-evicts-confirmed-blocks.md),
[a retired key had no share at all](bugs/retired-key-fills-disk.md), and [three keys did not get their equal parts](bugs/equal-part-not-kept.md).

## Options

| rule | result |
| --- | --- |
| Evict retired keys too, and the newest blocks of a key beyond its part. | Not built. Any saved block may have been confirmed on this node's receipt. |
| A hard part of 1/n. | Not built. One busy key among 100 validators would need a disk of 280 GB for 2.8 GB of blocks. |
| Beyond its part, at most half. | The old rule. Of three keys in 90 MiB, two stopped at 23 and 22. |
| Beyond its part, at most a third. | Chosen. Each of three keys saves 20 blocks of 60. Of four, the later ones get fewer than their 15. |

No rule can do all three: keep each of n parts free, let one key go beyond its part, and drop nothing. So the fourth key stays a known issue.

## Changes of members

The kept parts of this section, and the limit on a joiner below, were [later replaced](changes-of-producers.md).

The first version worked every part out from today's lists: the producers divided what closed keys left, and late blocks shared the part of one more producer. A tester broke it three times:
[a replacement halved an honest key's part](bugs/replacing-a-key-stops-the-other.md), [a closed key's own history no longer fitted](bugs/key-change-strands-returner.md), and [the pool was half of the disk](bugs/removed-key-fills-every-disk.md).

| rule | result |
| --- | --- |
| Parts of the whole room, closed keys not counted. | Not built. If all keys change while the old ones hold 70%, one new key takes all the rest. |
| Infer the earlier part from what is held. | Not built. Three keys that became two look like two of which one was replaced, and need other parts. |
| Each key keeps its part, and leaves an eighth free. | Chosen. The heads' journal has the parts over an eighth. |

A changed part is written at the next pruning, or with the save once the key holds an eighth of the room. A node that crashes before either, and misses the removal, is like a joiner for that key.
Writing it with each key's first block was tried. That sync delayed the block, and three simulated tests with no change of members failed by the timing: seeds 77300016 and 142001459, and `TestAValidatorCatchesUpBehindTightSentries`.

`parts.go` states seven invariants. `TestTheDivisionHoldsThroughRandomChangesOfMembers` checks them over 400 schedules with power cuts, of which the first version fails about half. No block expires in them.

## Demands that cannot both be met

**Late blocks, and the whole room for the producers.** The only producer may fill the room, a block that a minority confirmed after a removal must be taken, and none is dropped. The second takes bytes that the first was promised.
Setting the pool aside would cost every node an eighth at all times. So it is taken only when late blocks come. It is left out of the sums that give the parts, and stops a producer within its part only once the store is full.
A larger pool would hold a longer partition's blocks, and give a thief more. On a disk of the advised size an eighth is 34 minutes of the busiest key. Expected failure: `TestLateBlocksTakeNothingFromTheOnlyProducer`.

**A joiner, and a closed history of over half its room.** A node that never saved a block of the key as a producer's does not know its part. At half the room, an honest history that is about to end looks like a
[greedy backlog](bugs/retired-key-fills-disk.md), and taking either comes out of the producer's half. The live key is preferred: the closed one's further blocks wait, other nodes hold them, and a larger limit brings them.

**A key that stays, and a new one.** Beside a removed key that holds half, two halves do not fit. The one that stayed gets three eighths, and the new one at least one.

## Costs

A disk must be three times the busiest key's history, where twice was enough. Removing a greedy key frees nothing for up to 90 minutes.

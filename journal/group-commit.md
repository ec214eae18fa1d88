# Group commit

A producer numbered, signed and saved one block at a time, with a sync for the body and one for the header's copy, and a third
for a request with an ID. With syncs of 5 ms it made 85 blocks a second, however many drafts waited.

## Roofline

The syncs take 10 ms for a group of any size, and a receiver's 5 ms more. With 64 requests in flight that allows about 3,000 blocks
a second, and 256 drafts may wait. Four nodes and their client take 1.8 to 2.5 ms of processor time for a block together.

## Each change alone

Real processes: four nodes and the client on three cores of a machine with a load of 70 to 80, blocks of 2 KB, 64 in flight.
A build for measuring sleeps 5 ms before each sync of the store. One run each.

| | blocks a second |
| --- | --- |
| `92772d5`, on a disk whose own syncs add to the delay | 60 |
| Groups, on that disk | 601 |
| The same, in memory (as all below) | 686 |
| The push ends its oldest finished flight at once, and looks only at unfinished ones to see whether it is busy | 889 |
| The book writes the lines of one turn together | 857, which is noise; opening the file for each line was 6% of the producer's profile |
| The same with 200 in flight | 1,292 |

With over 1,024 blocks in 2.5 s, each new block had the push search all its flights for a victim, and count a drop. That was a third of a receiver's loop.

On an idle machine of 32 cores, in turn with `92772d5`, three runs each:

| | `92772d5` | with groups |
| --- | --- | --- |
| 64 in flight, blocks a second | 72, 73, 74 | 810, 847, 867 |
| One in flight, median ms until confirmed | 23.3, 23.4, 23.3 | 23.3, 23.7, 23.8 |

The target of 1,500 is missed with 64 in flight. We blamed the busy machine, wrongly. A trace shows a convoy: 63 answers leave together, the first
new draft takes a write of 11 ms alone, and the rest wait for it. The receivers do the same, and each event loop takes 5 to 10 ms for the group. So a round is 75 ms.
Beginning a group's first sync during the last one's second would shorten it, and was not built.

## Breaking the convoy

A group of over 16 blocks now takes at most half of its key's unconfirmed blocks. The peers then check and save one half while the producer saves the other.
It costs a single burst of drafts one more write. **The target is still missed.**

Idle machines of 32 cores, 64 in flight. The builds of one row ran in turn on one machine.

| | without, blocks a second | with |
| --- | --- | --- |
| **Half**, runs of 6 s | 807, 800, 824 | 1,000, 1,022, 1,009 |
| A third in place of half, one run of 3 s, both without the floor of 16 | 985 | 895 |
| The event loop never lets datagrams gather, one run, before the halving | 793 | 774 |
| Half, and [three stripes dealt in place of five](alternatives/deal-what-is-asked.patch), runs of 4 s | 777, 796, 774 | 1,022, 1,016, 935 |
| [A second sending thread](alternatives/write-behind-the-owner.patch) on top of both | 1,022, 1,016, 935 | 964, 955, 995 |

Halving took the median time to a confirmation from 79 to 61 ms, and the slowest of a run from 106 to 124 ms up to 121 to 164.

**Wrong guess:** that packets were the limit, since `sendmmsg` is 40% of the producer's event loop and 24% of a relay's. Fewer stripes took the
producer from 3.8 copies to 2.2, and added nothing to the halving. Among 12 simulated nodes on one site with 1% loss, they took the p99 of
2 KB blocks from 19 ms to 36 to 43. So they were not kept.

**What is left.** 1,500 a second needs a round of 43 ms. The three syncs take about 18. On shared cores a block takes 0.26 ms of the producer's event loop and 0.22 of a relay's, so
32 take about 20 ms through three loops, before any wait for a write that is under way. The producer's disk also rests while the last group is sent, because the next is numbered
and signed only then. Doing that during the write was not built: a failed save would have to void the group behind it.

The delay in these runs is added to the store's syncs only, and not to the book's.

## The design

A group is whatever has gathered behind a key's next block: no timer, so a lone publish takes the same steps as before.
Only a plain next block follows in a group. Anything else ends it, and is judged when it comes first, by the rules that were there.

- **The same content twice** ends a group. The second may be a retry, and what it means depends on the outcome of the first.
  So a chain of identical blocks without labels is not grouped.
- **A signer that is called** gets no groups. A guard records each number before the block is saved. A failed group of 50 would leave 50 numbers
  that each need a replacement, where today one does. The guard syncs for each signature anyway.
- **Keys share a write.** Before, one key's save shut out the others'.

## What a group breaks, unless mended

| | what would happen | cure |
| --- | --- | --- |
| A power cut keeps block 12 and tears 11. | Recovery took every whole record, so the key had a number above a hole that no node can fill. | A block made here is dropped if its unsynced run has a hole before it. |
| The store refuses 11 for room, and has room for 12. | The same hole. | `Item.Follows`. |
| The book counts 10 to 14 as accounted for, and they fail. | Another node's blocks 11 to 14 would pass for known, so a retry could make a second block. Finding that out also rewrote the whole file. | The later members count once they are saved. |
| A draft is numbered twice, as after a refusal before it. | The book read the whole store again each time. | It does so only if the store has that block. |

## Not built

The book's sync could run beside the block's, and save a request with an ID 5 ms of 15. But the block may then outlive a power cut that its ID does not, and
the retry gets `ambiguous` where today it finds its block. So it comes first, once for the group.

# What a position claims without proof

## The problem

A [position](positions.md) names the blocks that its reader took. Two kinds also passed numbers with no such record, and counted every uncontested block there as taken:
the position after a gap, and one of an earlier release. Both guesses lost confirmed blocks.

- A lost block that is published again contests nothing, so a reader that had accepted its gap never got it.
- An old reader that crossed from a branch which is then lost has not had the blocks in that branch's place, and nothing contests those either.

Each branch now says what it claims of such numbers, in two bits. A position without a gap or an old origin keeps its text.

## Gaps

| option | result |
| --- | --- |
| Claim nothing, and begin a branch above the gap | Not built. The stream seeks a branch's missing parent, so an archive that returns is read backwards to its first block. Each gap also takes a second of the 8 ends. |
| Claim all but the last 4,096 numbers | Not built. Confirmed blocks can be lost too, so no number is right. |
| Leave out the blocks that have expired by now | Not built. A consumer would release a block unread because it had slept. |
| Claim nothing, but leave out what had expired before the node fetched it | Chosen. That never changes for a held block. The search for parents stops at the first such block. |

A reader that accepts a gap has said that it can go on without those blocks, and not that it has them. So it gets any that are live again, as it would any late version.
It does not get an archive that another stream has the node fetch: it did nothing to cause that, and siblings come before its next block.
If it moves to a node that has kept the blocks all along, it gets them. We think that a user expects this, since the gap said that other nodes may have them, and a consumer there keeps what it has not had.

A position with no hash and no lineage also means "begin after this number". A node cannot tell the two uses apart, so the `gap` event now has a `lineage`.
Taking every such position for a gap would give a reader that chose its start the whole retained history.

Such a block comes as a sibling, after a `conflict` that is only `possible`. The checker called that a `false_conflict` in schedule 2776: block 33 was lost, a reader accepted the gap and took 34,
and the same block was published again. Its rule predated these siblings, and `conflict_untold` demanded the very event that it refused.

| option | verdict |
| --- | --- |
| Send no conflict if the number has one version | Not built. A conflict is promised before any block whose predecessor is not the last one delivered, and it is all that a reader which ignores siblings hears of the block. |
| Allow it in the checker for any number that a reader skipped | Not built. It would pass a conflict over a block that is still lost, or below a reader's start. |
| Allow it for a held block of an accepted gap that the reader lacks, and demand the block | Chosen (`TestABlockOfAnAcceptedGapThatTurnsUp`). |

Retention schedules 32 and 97 looked like repeats: a reader far along got siblings from block 1 of a key that had never forked. A trace showed that it had been rewound, and had accepted a gap over blocks that its node had pruned.
After a crash the node listed them again from segments that were still there. They had been young when it saved them, so they came, once each. The test had refused every sibling. It now takes one only for a block
of an accepted gap that the reader lacks, with the first hash that was saved, straight after a `possible` conflict that names that hash alone.

## Earlier releases

Record checks had seen readers miss blocks in networks with nodes of `92772d5`. We reproduced it on six real processes. Readers take a3 to a5. That branch is cut off, and the key's node, on an old disk,
has b3 and later blocks confirmed. Twelve readers, with a cursor or a position, take six paths. Each build ran once in each of four networks: with 2 or 40 blocks after the fork,
and for 40 also with the first branch coming back, or with a later fork whose sides both survive.

| the reader's path | the build before |
| --- | --- |
| Old node to new, or new to new | No miss. The new node sees the crossing itself. |
| Crosses on an old node, and then moves to a new one, to an empty new one, or has its node upgraded | Misses b3 to b5 if the first branch is lost. Only a cursor within 24 blocks does not. |
| New, old, new | The old node refuses the position. Without its lineage it is accepted, and the reader misses the same blocks. |

The old node had named every missed block in a `conflict`, by its hash. No repeat was unmarked.

| option | readers of 48 that miss a block | marked repeats |
| --- | --- | --- |
| Before: claim what is uncontested | 21 | 52 |
| Claim all until the node knows of any fork below the position, or cannot check the trail. Chosen. | 14 | 497 |
| Claim nothing | 3 | 724 |

Three misses in each row are of a reader that came back to the new node with no lineage at all.

A fork at one number proves nothing about another. But it shows that the key fails over, and a reader of such a key has to recognise repeats anyway.
The trail is now checked by the links of held headers, where it used to wait for another version to be held. What is unchecked when the reader first moves is no longer claimed.
Carrying the trail on in later positions was not built: on a node that has pruned those numbers it could never go.

### What no node can tell

In one run a key never forks, and a reader takes blocks 1 to 50 from an old node. In the other it takes other versions of 3 to 5, which are then lost, and crosses at 6.
The old node lowers the lineage's crossing once it has named 3 to 5, and records nothing. Both readers then have the same position, byte for byte, and every node has the same blocks.
So either both get 3 to 5, and with them all retained blocks, or neither does.

The last row of the table gives them to both. It loses nothing on the node's side, but it repeats 90 minutes of blocks to every upgraded reader of every network, with a `conflict` for each.
A program that followed the released manual stored only its position, so it cannot recognise those repeats, and would apply each block twice. That manual and the guarantees both say that a reader
on an unforked history sees each block once. The other reader has been told each hash, which is what its release promised. So we kept the limit for a key with no known fork.
We had expected the tests of released folders to fail with the patch. They pass, since their histories are shorter than a trail.

A tester (a model) who had not written this argument tried to break it, by reading, and failed. The surviving headers, the records of expired forks and the position are the same in both runs, and a trail reaches back only 24 blocks.
The default is not the one that loses nothing, but the reader that it passes has been told each hash.

## The cost

After a fork, an old position repeats all retained blocks once, including any from before its reader's start. So does an old cursor on a node that lacks the blocks of its trail, as at a checkpoint.
A stream asks peers for the last block of an accepted gap for as long as its node holds the next one.

## A node that is catching up

A tester (a model) who wrote none of this moved old cursors of a key that had never forked to a new, empty node, on real processes. That node got the newest block first and handed it over, which ended the trail unchecked.
In two runs of three the reader then got all 299 earlier blocks again, each with a `conflict`. Now that block waits while the node expects the trail's blocks, as `92772d5` waited. Three more runs had no repeat
(`TestAnOldCursorWaitsForTheBlocksOfItsTrail`). The wait goes by the block's age, so it needs no state and ends for short streams too.

A cursor that first resumes on a node at a checkpoint, and then moves to one with the older blocks, still gets those 299 repeats. Keeping the claim there would lose a block after a crossing.

On upgraded nodes, cursors and positions of all four releases had no repeat, from six places each. After an accepted gap of 3 and of 150 blocks, a holder came back. An open stream had each block once within 8 s,
and so did a cursor and a position on each of three nodes.

## Later: old positions claim nothing

The default above was reversed, and the wait for a trail's blocks removed: see [old-position-misses-a-lost-fork](bugs/old-position-misses-a-lost-fork.md).
A position with no lineage is now [refused](bugs/position-without-lineage-skips.md).

# Positions that name every branch

## The problem

A stream delivered one version of each number and named the others in a `conflict`. After a failover the other was often the confirmed one:
in 264 of 1,000 simulated schedules of moving keys a confirmed block was never delivered. Each better guess at the winner had brought a new loss.
So streams stopped guessing, and hand over every version. The hard part is the position: it has to say which versions a reader has had, to any node, in a few bytes.

## Options

| option | result |
| --- | --- |
| Siblings, with the old position | Not built. Each resume repeats every retained sibling, and an acknowledgement cannot name one. |
| A run number in each header, and positions as spans of runs | Not built. Exact on every node, but it needs a new header and breaks every reader that keys on (producer, seq). |
| Branch ends, as git has | A trial: 0 of those 1,000 schedules failed, with no change to the chain. But a reader that took two blocks which its new node lacks got all 1,801 retained blocks again. |
| Branch ends, and anchors at doubling distances | Chosen. No repeat up to a depth of 8, and at most twice the depth for every deeper fork in histories of 40 to 127 blocks. A fork of 4,096 in 20,000 repeats at most 4,096. A lineage grows from 8 characters to at most 130. |

The rule that made it simple: a position never claims a block that its reader was not handed. Whatever it forgets can then only repeat a block, and every such repeat is marked.

## What the trial left open

| fault | cure |
| --- | --- |
| Acknowledging a gap released a late sibling unread. | A gap's checkpoint keeps the ends, and adds a branch that covers only the missing numbers. |
| A position with no hash heard of no earlier fork. | It proves nothing at a contested number, so every version there comes as possible. |
| No event said that a block's parent is missing. | A `conflict` for the parent's number names its hash. |
| A consumer never released a forgotten range. | The position carries a digest of the lowest held blocks, which stands in for the forgotten branches. |

## Earlier releases

[Claims](claims.md) has since replaced the cut that is chosen here.

It is tempting to read an old lineage as "this block and all its ancestors". But an old stream that crossed to another branch delivered the ancestors' *rivals*.
So every version of a contested number below an old position comes once more, marked.

At first we dropped the 24 hashes that old cursors carry, thinking that they could only spare repeats. That was wrong. If the reader crossed from a branch that is lost, nothing is contested:
on real processes four confirmed blocks, which the old node had named in conflicts, never came.

| option | result |
| --- | --- |
| Hand over the versions of forked numbers that the trail does not show | No gain: the node holds one version, and sees no fork. |
| Hand over every block that the trail does not show | Not built. It loses none, but every upgraded reader gets its whole retained history again, and every consumer keeps it. The released promise is that a stored cursor repeats nothing. |
| Cut the branch where a held block differs from the trail | Chosen. No repeat without a crossing. The cut is two ordinary branches, so the trail goes with the first block taken. |

A crossing that is over 24 blocks old stays hidden. A reader that crossed and one that never left the branch then have the same number, hash, trail and lineage, and the node has the same blocks.
Only the oldest anchor can differ, for up to 7 blocks more, and we do not use that. Whatever one reader gets the other gets too. The old release had told the first of each block by hash, as it promised.

`testdata/forked` has what the four released binaries wrote while a relay met both sides of a fork. Resuming from every line of it lost nothing, and showed one fault that
random trees had not: a reader without a lineage got its own branch a *second* time after crossing, because an end that only a hash named was forgotten.
The held header now names it.

## A node that stays below the reader

A reader at block 80 comes to a ready node whose last block is 34, between the anchors 32 and 48. Either the node is beyond a partition, or the reader's branch is lost and block 34 is news.
The node holds the same headers in both runs. A time in the position would not settle it, since a standby can sign 34 before the doomed primary signs 80.

| option | result |
| --- | --- |
| Hand the blocks over after 10 s without progress | Our first guess. On real processes a partition of 40 s, with no fork, gave hopping readers 416 marked repeats and 875 false conflicts. |
| Wait until the key reaches an anchor | Not built. If the key is slow or idle, a confirmed block expires unread. |
| Wait for half the grace, 15 minutes | Loses nothing, but a confirmed block was that late in 2 of 300 simulated schedules. |
| The same, or until 10 s after the key publishes below the position | Chosen. A block that is published after a reader stood above it proves a fork, so the long wait is left to idle keys. |

The wait belongs to the lowest block held back. If each new block renewed it, the oldest would expire. We made that very mistake with the 10 s: on real processes a key that published
every 3 s kept all 30 of its blocks from a reader for 90 s. Counted from the first such block, the longest wait was 10 s.
Below a hole a fresh block shows nothing: a key that signed its lost blocks again, with their own bytes, caused a false conflict in a simulated schedule.
Nor does one [inside a hole between the blocks that wait](bugs/restored-block-shows-a-fork.md).

## What got worse

- A node that is behind hands a replacement over at once, marked, to a reader that has had it. Before, it waited for the blocks in between. A replacement is likely to be news, so waiting would trade
  one marked repeat for a confirmed block that is 15 minutes late.
- A cursor was exact to a depth of 18, and is now exact to 8. Beyond that it is bounded, where it used to name the whole history.

## Below a hole

At first a block below a hole waited for good if nothing hinted at a fork. The argument was that a hole which no peer fills has expired, and the numbers below it with it.
That is false: a consumer keeps blocks however old, and a store's clock stands while it is down. A node held confirmed blocks 19 and 20 of one branch, and 31 to 41 of the reader's.
The reader never got the two, and its consumer released them.

| option | result |
| --- | --- |
| The wait of a node that is behind, for every block below a hole | Not built. It repeats an archive that one stream reads to all the others, and gives new readers blocks from before their start. |
| Tell the start from the anchors that a position lacks | Not built. A cursor of many producers gives up anchors, and would then lose blocks. |
| The position says where its reader began, and the store which blocks are archived | Chosen. The start is the first thing that a long cursor gives up, which can only repeat blocks. |

Random trees then showed two faults. A restart lists pruned blocks again while their segment lasts, and they came back as doubtful (2 of 150 trees of one shape), so the store now records whether pruning set the base.
And a full position forgot each such block at once, so a reader that resumed after every event got it without end (1 of 150). The summary now covers them.

## Siblings on a small disk, and out of order

A stream asks for the missing parent of a sibling, and that search read 8 MB ahead like any other. Under a limit of 8 MiB it fetched a pruned history again, and a consumer lacked 10 of 109 blocks after 174 s, on real processes.
Our first guess, that repeated siblings started the search, changed nothing. Fetching the parent alone gave the consumer all its blocks by 45 s.

The delay came back, and we blamed the new rule that takes fresh siblings below the base. That did have a fault: a node took back what it had pruned from peers that had been down, whose clocks had stood.
A store now remembers for an hour what it has pruned. But that alone left the case failing in 6 runs of 6.
A trace showed a race. While the search for the parent was open, a pruning dropped 64 blocks, and headers for them came before the event loop had heard of the new base. They passed as ordinary catch-up,
free of the limits on reading ahead, and filled the disk. Admission now asks the store for the base, and with both changes 8 runs of 8 ended by 47 s with no repeat.

Even the parent alone can hold up a small disk, since a fetched block keeps the expired ones above it for five minutes. Mostly the reader has had it: the version that it took names the same parent.
The sibling now joins that branch, and nothing is fetched. A parent that the reader really lacks still costs those minutes.

An open stream remembered its forgotten branches only once it had nothing more to say, so a fork that arrived faster than it was read had repeats. It now remembers each sibling until then.

## What an open stream remembers

On real processes a stream that had taken 20 forks repeated 14 of 220 blocks when another stream had the expired ones fetched again. Its memory was a number and a moment in the order of saving.
A block that is fetched again looks new by that, and one hidden block lowers the number for all above it. No model test kept a stream open through pruning and forbade marked repeats.
`TestRandomTreesOnOneOpenStream` does, and failed for 494 of 600 trees.

| option | result |
| --- | --- |
| Never lower the number | Not built. Both versions of an expired fork would still look new. |
| Count a fetched block below the position as taken | Not built. It skips a sibling that the reader never had. |
| A set of the blocks that the stream has handed over | Chosen: no repeat in the 600 trees, or on the processes. It holds only what was handed over, so it skips nothing, short of a chance collision of 64 seeded bits. |

The set is bounded for each stream, not for each producer. Contested numbers have a set of their own, since they are what a position fails to prove.
A block that has left both sets can still come again, marked. To rule that out would take memory for every block of the stream's life.

## What stays

If over 8 of a reader's blocks are lost and the key is idle, the blocks in their place come up to 15 minutes late. The node sees the same after a partition without a fork: a dead primary and one that is cut off
are equally silent, and a header does not say which node signed it. A position that settled every case would need bytes for each of 4,096 pending numbers. Handing the blocks over sooner gave the 416 repeats above.

## Tests

`TestRandomTrees` moves a reader among three nodes that get random trees in 13 shapes, with lost blocks, old disks and pruning. Every held block must come, and twice only if the node lacks a block that the reader had, or the reader took over nine runs of blocks. `FuzzLineage` gives mutated fields a true checksum, and runs a reader from each: 680,000 runs found nothing.

## How far a contradiction reaches

A change of timing made seed 77200082 of the fault suite fail with `false_conflict`. A node on an empty disk had fetched replacements of 17 to 19, and block 20 of its reader's own branch.
The reader stood at 30, with anchors at 16 and from 22 on. Block 17 contradicted the first, and that made every block below 30 a `possible` sibling at once. The headers that proved block 20 came 4 ms later.

| option | result |
| --- | --- |
| Let the checker allow doubt from 9 blocks behind a cursor, and not from 25 | Not built. I first took the checker for wrong, but the node had no hint that block 20 was of another branch. |
| Doubt only the blocks up to the highest contradiction, and their held descendants | Chosen. The others are held back, as if nothing had forked. |

The price, by argument: a true sibling above every contradiction, whose parent is lost, comes after that wait and not at once.
`TestAnotherBranchCastsNoDoubtOnALaterBlockThatDoesNotDescendFromIt` failed before.

The doubt had no lower end either, but for a held anchor. The audit's act `n5c3b3` showed that on real processes, in two of four runs of seed 2801. A reader at 122 had once taken a block 86 that was then lost.
Its node lost its store, and caught up from both ends. It repeated blocks 1 to 48, as it would have a whole hour's. Now the doubt ends at the first anchor below the contradictions, held or not.
What lies below is held back until the hole fills, like any block below a hole. The price is the same wait, for a fork that goes deeper than a hole which never fills.
`TestANodeThatCatchesUpFromBothEndsRepeatsNothingFarBelowALostBlock` had 100 repeats before.

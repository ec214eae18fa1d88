# A header names its whole history

How a position finds forks, and what a stream does about them, was replaced: see [positions](positions.md).

## The problem

The strict checker found `conflict_untold` in about one schedule in 3,000, and two more seeds (81, 115242) in which a ready node lacked a block that
most peers held. All had one root. `prev` is the hash of the predecessor's *body*. If block 1 is signed again with other bytes, and blocks 2 and 3 are published
again with their old bytes, the two block 3s have the same header. Peers compare tips, find them equal, and never exchange the two block 1s. An application's
position (3, hash) fits both histories.

## Options

| option | outcome |
| --- | --- |
| State it as a limit | That was the first reaction. It is a wrong answer under default settings, so it is no limit. |
| Make `prev` a running hash | The promise is that a block names its predecessor's hash, and positions, conflicts and reads all go by body hashes. |
| Have digests sum every held header | Nodes prune at different moments, so the sums would differ all the time. |
| Put a running hash in positions too | Applications store a number and a hash. Old cursors have nothing more either. |
| Add `parent`, the predecessor's ref, and a `replaces` flag | Chosen: 9 bytes in a header. |

The two fields cover different witnesses. If some *node* holds the old branch, `parent` makes the tips differ, and the rule that a named predecessor is always
fetched walks back to the fork. If only an *application* saw the old branch, there is nothing to fetch, but the producer knew when it called `replace`, and the flag lets
every stream say so. All six seeds pass with them.

What no node can know is a fork that neither the producer nor any node remembers, told to an application that offers one body hash.
The 24-block trail in a cursor was thought to cover that. It did not.

## Cursors need the headers too

Seed 74000514 with votes gave `conflict_untold`. The application was at block 40. Every disk went back to 11, and the key signed 12 and 13 with other bytes, 14 to 28
with the old ones, and the rest with others. The oldest body of the trail matched, so the stream took the fork to begin at 29. The wrong guess was that
a shared body means a shared past, which is the very mistake that `parent` had mended between nodes.

A cursor of 32 producers had 20 bytes for each to spare before it passed the size of 84 positions, which fit a proxy's 8 KB. These sizes are worked out; only the last row was built.

| option | characters for 32 producers | outcome |
| --- | --- | --- |
| The last ref alone | 7,400 | Notices every fork, but cannot place one: each names every retained block. |
| A ref beside each hash of the trail | 11,500 | Exact, and too long. |
| Refs in place of the hashes | 7,400 | Places the fork, but cannot say which later bodies differ, and positions have only hashes. |
| A running hash of bodies | 7,400 | A node that has pruned cannot compute it. |
| The last ref and those at the last four multiples of 8, 4 bytes each | 8,073 | Chosen. Fixed numbers, because a mark cannot learn the ref of "24 back" as it moves. |

A test puts one other body at every depth, for all eight phases. Up to 17 back, only that block is named. Up to 23 back, at most 7 more are. Deeper, it is always named.

Details that matter:

- The check goes by the mark with which the stream was opened. By the moving mark, a stream that had crossed a shallow fork would name everything once the last shared ref dropped out.
- It walks down by `parent` from each shared header. So a resumed cursor that has crossed over raises nothing more, and `parent` = 0 only ends one stretch of the walk.
- A node can hold the reader's late headers on top of another past. No ref in the cursor shows that, but the store's broken link does, so for a mark with refs such a link
  counts as a fork even if the bodies agree.
- Block 1 leaves no ref, since nothing comes before it.

Positions were left as they were at first. [They now have a lineage](#positions-need-the-lineage-too).

## The link must stand for bodies, not for headers

The next sweep gave `false_conflict` on 17 seeds. The wrong guess had been that a header which is signed again with its own bytes is rare. An operator who
replaces a run of lost blocks often gives the bytes that they had, and the node cannot know that, so it sets `replaces`. That changed the ref, and through `parent`
every later ref. Streams saw a fork of unknown depth where no two bodies differed, and named up to 90 blocks.

| option | outcome |
| --- | --- |
| Let a replacement explain a parting | Hides a real fork that has a replacement near it. |
| Recompute the refs with the flag cleared | The reader may have taken either side, for any run of numbers. Labels and beta are not covered. |
| A running hash of bodies in the cursor alone | A node that has pruned cannot compute it. |
| Make `parent` that running hash, the *lineage* | Chosen, and the only one built. The header carries it, so pruning does not matter, and no size changes. |

The lineage mended 11 of the seeds, and one more needed only that a block which a shared header names is not suspected. Stored headers have a ref as their `parent`,
so a link may be either. A history that was signed with refs and is signed again with lineages counts as parted, which needs the loss of every copy.

### Five seeds were the checker's fault

In 80011594, blocks 25 to 79 got other bodies, 80 to 115 kept theirs, and the application was at 115. No node held the old branch. The cursor has hashes from 91, so
the stream named 1 to 90 as possible conflicts. The checker took 1 to 79, and refused 80 to 90, because no fork came *after* them.

But had the old 85 been different too, the node would hold the same blocks, and the cursor would differ only in opaque hashes. The promise that every version is
delivered or named then demands 85. Telling the two apart for every number takes a bit or more for each retained block, which no bounded cursor has. So the rule could not be met.
The checker now also takes a possible conflict after a real fork, but only over 24 blocks behind the cursor. With no real fork it still takes none but for a replacement.

### A version that was signed and never saved

Seeds 83013766 and 83027861 gave `false_conflict`, for "a version that was never published". In the first, the power failed while block 25 was being
saved. Its header stayed on the disk and its body was damaged. The node may not sign a number that its disk shows to be used, so its next block was 26, which names that 25.
The operator then replaced 25 with other bytes, and every stream named both before it delivered 26.

That event is owed: the key signed two blocks 25, and 26's predecessor is not the last one delivered. Without it the checker gives `conflict_untold`, so no stream could pass.
The checker knew versions only from answers and saves, and this one had neither. It now also takes one whose bytes were sent by a call that was cut short, if a saved successor names it.

Seed 90008069 failed in the same way, with a key on two nodes. One signed 44, was killed during the save, and later passed the header on. The other signed 45 on top of it
and replaced 44. The checker had looked for the call only on the node that signed the successor. It now looks on each of the key's nodes. In a simulated run it also wants
that very signature, and in any run a crash between the signature, or the call, and the successor.

## Positions need the lineage too

The audit found it by chance. An application with one row for each producer took blocks 1 to 4, which were then lost with every disk. The key signed other blocks 1 to 3, and
"tick" as 4 again. The application resumed from (4, hash of "tick"), got 5, and never heard of the three rivals. The manual stated this limit, and it broke promise 3 all the same.

| option | outcome |
| --- | --- |
| Add the lineage to `BlockID` | Programs compare it with what `Publish` returned, and use it as a key. |
| Add a field to `Block` or `Event` | Breaks literals without field names. |
| Put the lineage in place of the hash | Applications check bodies against that hash, and fetch by it. |
| Name every earlier block to each position without a lineage | Sound for old programs too, but every restart would bring thousands of possible conflicts. |
| A new type `Position`, and `BlockStream.Reached` to get it | Chosen, and the only one built. No released type changes. In JSON it is one more field. |

It is the 4 bytes that a cursor keeps, so positions and cursors convert without loss of the last lineage. The stream needed no change: a position becomes a mark with one ref.
That notices every fork and places none, so all earlier blocks are named. Consecutive positions, such as the lines of `follow`, rebuild the whole mark.
A program that stores no lineage keeps the hole, since no node can know what it took.

The same hole was in two more places.

- Cursors of over 32 producers had no room. Four more bytes each would have cut the 84 producers that fit a proxy to 79. The `c4` form writes the number as a varint, which frees those bytes up to block 2^28.
- A consumer that acknowledged a position of the other branch got the node's own lineage, and released blocks that it had never seen. It now keeps the lineage that it gave, and counts as astray.

The audit's checker took a possible conflict only below a fork. For an application on positions it now takes one above a fork too, for the reason given under "Five seeds".
So does the lab's. Its applications now go by positions in one schedule of four. With all of them doing so, 1,500 schedules, with 987 replaced blocks, broke no rule about streams.

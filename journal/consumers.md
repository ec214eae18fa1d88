# What a consumer keeps

## The problem

Consumers released blocks by rules of their own, which went by the order of saving. Four known faults came from the difference between those rules and the stream's.
A false position in a hole released unread blocks. A true one ahead of a full store released none. A gap's position kept an old conflict for ever, and so did a rival that was the last block to fit.

## One function

A consumer now keeps the lowest block that a stream from its [position](positions.md) would hand over. That alone ends the last two faults, since a position can name a sibling.

The first two pull against each other. Both are positions that no held header proves.

| option | result |
| --- | --- |
| Trust them in holes, and not ahead | The old rule, with both faults. |
| Trust none | Tried before and undone: it stranded true consumers. |
| Ask peers for the header | Rejected at first: we thought that it needs a new request, and peers may have pruned that header. Added later, as told below. |
| A checksum of the network's name in each position that a node gives out | Chosen. Another network's position, or an edited one, releases only what headers prove. |

A network that is reset under its old name and keys passes the checksum. Two more checks catch it: no position is trusted above the highest number that the node or most of its peers know, and a held header at any anchor contradicts it.

That left a node so far behind that it holds no anchored number. We first called this beyond any fix, since a true consumer ahead of a full store looks the same. But the argument
needs a *full* store, and the rule released on any. It also overlooked that a reader cannot have had a block which was published after it acknowledged.

| option | result |
| --- | --- |
| The signed time of the position's block | Headers sign no time. |
| A wall time in the position | Not built. Positions would differ from node to node, and 84 would no longer fit a proxy's header. It would narrow the case below to wrong clocks. |
| The lineage of block 1 in the position | Not built. Neither a reader nor a node that began later has it. |
| Release without proof only when the store needs room | Chosen. A node with room catches up to an anchor, which settles it. The price: below a hole that never fills, a consumer that reads elsewhere keeps its blocks until the store is nearly full. |
| Never release a block that is newer than the consumer's last acknowledgement | Chosen. It covers the likeliest way to a full store: the old position comes early, is astray, and itself keeps every block until the disk fills. |

One case was left: the node is full, holds no anchored number, and gets an acknowledgement from before the reset after its blocks were published.
We had argued only from what the node holds. Its peers can tell the two runs apart, an ordinary List asks them, and a header needs no room on disk.
So a block now goes unproven only once a signed header above it matches the position or one of its anchors. No clock is involved, where a wall time in the position would lose blocks to a fast one.
On real processes an old acknowledgement had released 10 unread blocks. It now releases none, and a true one then freed them in 7 s.

Pruning at the peers matters less than we feared. A live consumer soon acknowledges a retained block, and an idle key's latest header is kept for good.
If no peer has any header that the position names, a true position and an old one do look the same, and the blocks stay. Such a consumer is over 90 minutes behind, and keeps all later blocks anyway.
The price is one more pruning before a true consumer frees the disk, up to 30 s, and again after a restart.
A position without a hash names no block, so nothing can place it before or after a reset. It is the application's order to skip those numbers.

## Only headers release a block

A full node used to release a doubtful block if a peer showed one higher and younger header of the reader's. That lost the blocks of another branch (`TestAPositionFarAheadOnAYoungerBranchReleasesNothingOnAFullNode`).
The presumption went, and with it what had been built to narrow it: the witness, the time of each acknowledgement, the minute's wait for a trace, and the partings in the consumers' file.
A prototype, made by models, had only switched it off. Doing just that left a position without a lineage stuck above a hole, since a trace began only at a lineage. It may now begin at the position's hash.
A trace also ended at the first held parent, though that lay above a hole. The presumption had hidden both.
The cost: if the headers in between have expired everywhere, the node stays full until the reader takes the held blocks there, or the consumer is deleted.

## An open stream knows more than its position

A stream remembers what it has proven, and a consumer has only the position. Once that had overflowed or dropped an anchor, the consumer could keep a block that the open stream never handed over:
5 of 300 simulated schedules ended stuck. Looking again whenever a position dropped a useful anchor left 3. We replaced it with one rule: while a consumer at a stream's
number keeps expired blocks, the stream begins anew from the last position that it gave out. That costs marked repeats, and only then.

## Room for the block in a hole

Blocks above a hole cannot go until it is filled. They left room for 16 MiB or half the store, so in a store of under 32 MiB a larger block never fitted.

| option | result |
| --- | --- |
| Always leave room for the largest block | Not built. Under a limit of 16 MiB every block that overtook another would be refused. |
| Refuse consumers on a small disk | Not built. A disk also becomes small later, when another program fills it. |
| Let that one block pass the limit, and leave the whole room only where the disk itself is small | Chosen. 600 KB now fit under a limit of 1 MiB, also below the base, and 2.5 MB on a disk of 4 MiB. With a consumer and under 16 MiB of real disk, blocks are saved only in order. |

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
| Ask peers for the header | Not built. It needs a new request, and peers may have pruned that header. |
| A checksum of the network's name in each position that a node gives out | Chosen. Another network's position, or an edited one, releases only what headers prove. |

A network that is reset under its old name and keys passes the checksum. Two more checks catch it: no position is trusted above the highest number that the node or most of its peers know, and a held header at any anchor contradicts it.

One case is left. The new network has passed the old position, the node is so far behind that it holds no anchored number, and its blocks expire meanwhile. They are then released unread.
A true consumer ahead of a full store shows the node the same blocks, the same heads and a position with as little to check. Keeping the blocks would stop that node for good, so the manual says to rename a network that is reset.

## Room for the block in a hole

Blocks above a hole cannot go until it is filled. They left room for 16 MiB or half the store, so in a store of under 32 MiB a larger block never fitted.

| option | result |
| --- | --- |
| Always leave room for the largest block | Not built. Under a limit of 16 MiB every block that overtook another would be refused. |
| Refuse consumers on a small disk | Not built. A disk also becomes small later, when another program fills it. |
| Let that one block pass the limit, and leave the whole room only where the disk itself is small | Chosen. 600 KB now fit under a limit of 1 MiB, also below the base, and 2.5 MB on a disk of 4 MiB. With a consumer and under 16 MiB of real disk, blocks are saved only in order. |

# A checkpoint is a proposal

## The problem

`--checkpoint` was written into the store as the base, before the node had spoken to anybody. A base also counts as "held": it set `through` and `top`.
A test network was reset under a new name with the same keys, and one node kept its flag, at block 20. Real nodes showed all of this:

- The follower was ready, had no note, reported head 20 of 3 published, and answered "expired" for the newest block.
- The producer, given the flag, signed 21 after 3. That block stayed pending. Removing the flag changed nothing.

It was the one way for a base to move without a signed header. No fault schedule starts a node with a checkpoint, so no sweep could find it.

## Options

| option | outcome |
| --- | --- |
| Put the network's name in every cursor | Not built. Cursors that are already stored have none, and it misses a fork and a reset under the same name. |
| Put signed headers in the checkpoint | Not built. It would need no peer, but takes some three times the text for each producer, and a checkpoint would no longer be the cursor of an event. After a reset under the same name those headers are genuine, so the fault would stay. |
| Write the base, and take it back if peers disagree | Not built. Until then the node tells peers a false head, and a crash keeps it. |
| Keep it in memory until a header bears it out | Chosen. It reuses the List by which a joiner proves its peers' base. |

## What each part gains

Simulated, six nodes, one producer.

| part | without it | with it |
| --- | --- | --- |
| No older block is listed while the position is checked | A checkpoint one block ahead of the peers fetches all 50 earlier blocks | At most its own block |
| 10 s of patience before it is set aside | The same 50, and the stream starts at block 1 | The stream starts at the checkpoint |

The 10 s is the time of promise 2, and is spent only on a checkpoint that is ahead of all peers. With 4,087 producers of three blocks each, a right checkpoint
fetched no block and was ready after 9.2 s, having sent 941 KB. A joiner without one took 7.6 s for one block each. That round trip for each producer is the price.

## The producer

If its own key's position is above every header, either number may be wrong. Signing `top + 1` reuses a number if the checkpoint is right and its holders are away.
Signing after the checkpoint skips numbers if it is false. So it refuses, and says how to go on.

That broke one use: every node is wiped and started at a checkpoint, as the audit and two tests did to make a gap. No node can tell that from a reset
network in which all kept the flag. The application can, so it may name the number after the checkpoint if nobody has any header of the key. Its block is then the proof.

## Stores that already have a false base

A base beyond every stored header is withdrawn at the start, and checked like a new checkpoint. On folders that the release had spoilt, the follower fetched blocks 1 to 3
after 10 s, and the producer signed 4. Where the release had already signed 21, that number is used for good: restarted, all nodes moved their base to 21, and 22 was confirmed.
A false base that the real chain has since passed is not found. Streams can still ask for the blocks below it.

## Cursors and acknowledgements

A stream whose position is ahead must wait, since the node may be the one that is behind. What it passes over is later named in conflicts. It was silent meanwhile, and now has a note.

An acknowledgement was worse. One from another network released blocks that nobody had read, and could not be taken back: of 5 blocks, pruning left 0 or 1.
Refusing it would fail an application that has moved from a node which is further on. So it is kept, releases nothing until the store has seen that block, and gives way to a later one.

A wrong guess: any acknowledgement that was not itself ahead could replace such a position. The store's model test, whose positions have no hashes, then saw consumers move back.
The replacement must name a held block by its hash.

## What cannot be checked

A position without a hash, as a gap gives, is borne out by its number alone. So is one whose block has the same bytes in both networks.

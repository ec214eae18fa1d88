# Delivery

How a position finds forks, and what a stream does about them, was replaced: see [positions](positions.md).

These are decisions about meaning. The alternatives were reasoned through, not built or measured.

## A follower reads the index

A queue for each subscriber would need a bound, and so a rule for dropping. A follower that holds only a
cursor and looks at the store's index needs neither, and resuming is the same code as running. The store is
also all that a follower and the protocol share: the follower leaves there what it wants, and the protocol
what is gone.

## After a conflict

| option | trouble |
| --- | --- |
| Stop the producer until the application chooses | One malicious signature stalls every client that does not handle conflicts. |
| Deliver every version | The cursor has one hash for each producer, so it cannot say which versions were seen: a resume would repeat or skip some. |
| Tell, deliver one version, go on (chosen) | Nodes may deliver different versions. Each application is told, and can fetch the others. |

For the same reason a cursor cannot say which conflicts were told, and a version may arrive while the
application is down. So conflicts come at least once, and a resumed stream repeats all that are retained.
The ID is a hash of producer and number alone. With the versions' hashes in it, two nodes that had seen
different pairs out of three would name one conflict differently.

When the next block names a predecessor that the node lacks, the stream does not wait for it: if nobody has
that body, it would wait for ever.

A mistake: a zero hash means "unknown" in a checkpoint, and the first version dropped zero hashes from every
comparison. A producer could then name a zero predecessor and leave the cursor's chain with no event. Found
on rereading; the model test had only well-linked forks.

## A floor is not a gap

The simple rule is "a cursor below the node's floor is a gap". It is wrong for an application that moves to
a new node, whose floor is the start of the window or a checkpoint while peers hold half an hour more. So
the follower asks, and only the protocol's answer makes a gap. The answer is not stored and expires within
about a minute, so that one given inside a partition does not outlive it.

A gap is told only when no producer has a block to deliver. Otherwise the end of the stream would let one
producer's loss hold up the others.

## A producer that the cursor does not mention

Starting it at the node's floor would be a silent jump for an application that was away while the producer
was added and its first blocks expired. So it starts at block 1. In turn, a stream without a cursor has to fix
every producer's start in its first cursor, which is why it waits until the node has settled its floors:
live blocks reach a joiner before old ones do.

A cursor cut at the end of an entry would still be well-formed, and would deliver the dropped producers again.
Hence the checksum.

## Tests

The model test is an application that keeps its cursor as text and is moved among old, empty and
power-cut disks while three branches of one producer arrive in any order. 10,000 sequences passed. Two planted
bugs (no check of the predecessor, no telling of late versions) each failed it.

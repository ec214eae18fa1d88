# Changes of producers

## The problem

Two rounds of fixes to [the shares of the disk](disk-shares.md) and [removed keys](removed-producers.md) each bred new bugs. Testers showed five more, from two mistakes.

**A node judged old blocks by what it had happened to see.** Its lists, the blocks that it had saved, and the moment of its first poll decided a key's room. So a [returner](bugs/added-key-strands-a-returner.md)
or [the large side of a partition](bugs/earlier-blocks-count-as-late.md) refused what its peers held, and another [took far too much](bugs/retired-key-fills-a-returners-disk.md).
The first and the last look the same to the node: most peers hold more of a key than its share. Only the size of those peers' disks differs, and the node was not told of that.

**A removed key was ended by forgetting it.** One that was forgotten [lost its readers' blocks](bugs/forgotten-key-hangs-its-reader.md). One that was not [could publish for ever](bugs/key-removed-by-api-publishes-later.md).

## The invariant

A node's lists bound what a key can add. They do not bound catching up on what the key has.

| on the word of | a key gets this much room | a removed key's history grows |
| --- | --- | --- |
| Nobody | Its share under today's lists. | Not at all. |
| One witness | The part that it takes there, if that has no more room, or else all its earlier blocks if they fit. Both end at what it could have taken here under a recent list. | By blocks from before the deadline, at its rate. |
| Most peers | The part that it takes there, if they have no more room. | At any time. After the deadline they must have removed the key too, and include a third of its jury: eight peers that the node knew at the removal. |

So what was confirmed reaches every node with the same room that knows the key, in any order of blocks and lists. That needs a holder within reach in the 90 minutes after the change, and all blocks together to fit in seven eighths of the room.

`TestWhatIsConfirmedReachesEveryNodeThroughRandomChangesOfProducers` checks this on nine nodes with room for 100 blocks. It adds, removes and retires keys, tells nodes late or skips lists, parts and kills them, and ends with a joiner and a thief.
The old rules strand a block in 34 of 100 schedules. The new ones pass 200. No block expires before the thief comes, so `TestAReturnerCatchesUpAcrossAChangeOfKeysUnderSteadyLoad` has that. `TestTheDivisionHoldsThroughRandomChangesOfMembers` checks the bounds in one store, with peers that say anything.

Gone are the part that each save earned and its sync, the number `made` and the poll that settled it, and the timer that forgot keys.

## Options

| rule | result |
| --- | --- |
| Catching up on what several peers hold is bounded only by free room. | Not built. Peers with large disks hold a greedy key's blocks, so it would undo [two](bugs/retired-key-fills-disk.md) [fixes](bugs/equal-part-not-kept.md). |
| Peers tell the part of their room that a key takes. | Built first. With equal rooms it is the rule above. With others [it gave too much or too little](bugs/parts-of-unequal-rooms.md). |
| They tell their room too, and larger peers count only for a history that fits whole. | Chosen. |
| The same, exactly. | 2 of 500 schedules stranded a last block, since other files make equal disks differ. A first version now gets a thirty-second more. |
| Blocks are late by number. | The old rule. It resists false ages, and strands a minority's blocks. Losing nothing comes first. |
| After the hour, only peers that have removed the key count. | Kept, but not enough: a thief's nodes can say so. |
| After 90 minutes and a poll, an end is final. | Built, and [it lost blocks](bugs/returning-key-strands-a-returner.md). |
| Peers from before the removal must agree. | Chosen. It needs no poll and no further state than their names. |
| Peers tell a joiner of keys that it never listed. | Not built: see below. |

## What is still open

I first wrote five proofs that no fix exists. A tester (a model) broke four. Only the one on holders that return stands.

**A joiner and a deleted key.** In one world the key was listed, and deleted before the node joined. In the other it was never listed, and its owner runs the node's peers, with a file that once had it.
The joiner's own file is the same in both. To take the blocks would let anybody with enough nodes publish to the application with no listed key. Today such peers can only withhold blocks.
So peers' word cannot fix it. Left to try: a listed key signs the former list, or a node refuses a file that drops a key with retained blocks. Expected failure: `TestAJoinerThatNeverListedADeletedKeyTakesItsBlocks`.

**Holders that return after the 90 minutes.** Either a minority confirmed the block and was stopped, or a thief signed it today and his nodes say that they were stopped. Any longer time has the same case at its end,
and no limit lets the key publish for ever.
The status names the block, and retiring the key there spreads it. Expected failure: `TestABlockWhoseHoldersAreStoppedForLongAfterItsKeysRemovalSpreads`.

**An expired block from one holder.** It is an archive's or a thief's. To refuse the only holder would lose an archive's blocks.
I took it that a header names only the body before it, but `Parent` covers the whole lineage. Left to try: check the headers downward from the kept one. Older headers and side branches would remain.
Expected failure: `TestAStreamGetsNoForgedVersionOfARemovedKeysExpiredBlock`.

One case is open without a proof. A node that was stopped across the removal [counts from its stop](bugs/deleted-key-publishes-hours-later.md). So if most nodes were stopped for over an hour,
none of them takes a block that only a minority has. Peers could say that they were stopped too. That has not been built.

[The fourth key](disk-shares.md#options) and [the eighth for late blocks](disk-shares.md#demands-that-cannot-both-be-met) have fixes, a hard part and a reserved eighth. Both were rejected for the disk that they cost.

## Costs

- An answer to a digest grows by about five bytes for each key that takes a 240th of the room, and then by one for each other key. Earlier releases skip those.
- A removed key's history that fits is taken whole, which can leave the producers an eighth of a small node's room until it expires.
- An accomplice that lies about ages, or says that it has removed the key, looks like an honest minority. It can fill the key's share or earlier part, where it had an eighth. Retiring the key ends that.
- Most of a node's peers together can give one key all of its room.
- A thief with most of a node's peers still extends a removed key if he had a third of them at the removal, or once the jury has left. That cannot be told from a list that the node has missed.
- A key of which the store has no record, as one that never published, has the peers of the last start as its jury.
- If over two thirds of a node's jury missed the same list, it waits until they have caught up.

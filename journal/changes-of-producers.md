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
| One witness | The part that it takes there, up to what it could have taken here under a recent list. | By blocks from before the deadline, at its rate. |
| Most peers | The part that it takes there. | Until its blocks have expired and a poll finds no more. The end is then final. |

So what was confirmed reaches every node with the same room that knows the key, in any order of blocks and lists. That needs a holder within reach in the 90 minutes after the change, and all blocks together to fit in seven eighths of the room.

`TestWhatIsConfirmedReachesEveryNodeThroughRandomChangesOfProducers` checks this on nine nodes with room for 100 blocks. It adds, removes and retires keys, tells nodes late or skips lists, parts and kills them, and ends with a joiner and a thief.
The old rules fail 63 of 100 schedules, 34 by a stranded block. The new ones pass 1,000. No block expires before the thief comes, so `TestAReturnerCatchesUpAcrossAChangeOfKeysUnderSteadyLoad` has that. `TestTheDivisionHoldsThroughRandomChangesOfMembers` checks the bounds in one store, with peers that say anything.

Gone are the part that each save earned and its sync, the number `made` and the poll that settled it, and the timer that forgot keys.

## Options

| rule | result |
| --- | --- |
| Catching up on what several peers hold is bounded only by free room. | Not built. Peers with large disks hold a greedy key's blocks, so it would undo [two](bugs/retired-key-fills-disk.md) [fixes](bugs/equal-part-not-kept.md). |
| Peers tell the part of their room that a key takes. | Chosen. With equal rooms it is the rule above, and with larger peers it is the share. |
| The same, exactly. | 2 of 500 schedules stranded a last block, since other files make equal disks differ. A first version now gets a thirty-second more. |
| Blocks are late by number. | The old rule. It resists false ages, and strands a minority's blocks. Losing nothing comes first. |
| After the hour, only peers that have removed the key count. | Kept, but not enough: a thief's nodes can say so. |
| An end becomes final by time alone. | Not built. A node that ran alone, or removed the key long before the others, would lose blocks. |
| Peers tell a joiner of keys that it never listed. | Not built: see below. |

## What no rule can do

In each case a node gets the same messages in two worlds, and must take the block in one and refuse it in the other. Headers carry no time, and node keys are free.

**A joiner and a deleted key.** In one world the key was listed, and deleted before the node joined. In the other it was never listed, and its owner runs the node's peers, with a file that once had it.
The joiner's own file is the same in both. To take the blocks would let anybody with enough nodes publish to the application with no listed key. Today such peers can only withhold blocks.
Only the operator can tell the worlds apart, by `[[retired]]` or `former`. Expected failure: `TestAJoinerThatNeverListedADeletedKeyTakesItsBlocks`.

**Holders that return after the 90 minutes.** Either a minority confirmed the block and was stopped, or a thief signed it today and his nodes say that they were stopped. Any longer time has the same case at its end,
and no limit lets the key publish for ever.
The status names the block, and retiring the key there spreads it. Expected failure: `TestABlockWhoseHoldersAreStoppedForLongAfterItsKeysRemovalSpreads`.

**An expired block from one holder.** It is an archive's or a thief's. The node keeps the key's last header, but a header names only the body before it, not the header. So the thief can sign the
true body of the last block but one with any parent, and forge all below. Keeping every hash would not help a node that never had the blocks. To refuse the only holder would lose an archive's blocks.
Expected failure: `TestAStreamGetsNoForgedVersionOfARemovedKeysExpiredBlock`.

One case is open without a proof. A node that was stopped across the removal [counts from its stop](bugs/deleted-key-publishes-hours-later.md). So if most nodes were stopped for over an hour,
none of them takes a block that only a minority has. Peers could say that they were stopped too. That has not been built.

The proofs for [the fourth key](disk-shares.md#options) and [the eighth for late blocks](disk-shares.md#demands-that-cannot-both-be-met) stand.

## Costs

- An answer to a digest grows by a byte, and one for each head, if some key in it takes a 240th of the room. Earlier releases skip those and tell no parts, so among them a returner gets a key's share, or an eighth of the room more than it held.
- An accomplice that lies about ages, or says that it has removed the key, looks like an honest minority. It can fill the key's share or earlier part, where it had an eighth. Retiring the key ends that.
- Most of a node's peers together can give one key all of its room.
- A node that misses a list in which a key with a final end returned must be told by `former`. Otherwise it excludes the new blocks, and reports a gap once they have expired.
- A node with no record of a former key's end, as for one that never published, makes it final anew 90 minutes after each start.

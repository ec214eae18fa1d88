# Changes of producers

The vote on where a removed key ends was replaced: see [sealed-keys](sealed-keys.md).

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
| One witness | The part that it takes there, if that has no more room, or else all its earlier blocks if they fit. For a listed key, a late block or a key that was seen to outgrow its share, both end at what it could have taken here under a recent list. | By blocks from before the deadline, at its rate. Afterwards the witness must be a juror, and jurors get one more hour. |
| Most peers | The part that it takes there, if they have no more room. | At any time. After the deadline they must have removed the key too, and include a third of its jury: eight peers that the node knew at the removal. At a start only those count that ran meanwhile. |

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

## The guards that stranded honest blocks

Each guard against a hostile key asked a node to recall something that an honest fault can hide. I looked for one rule to end those losses together, and found two: one for the room and one for the end.

**A finished history that fits is taken whole, unless the node has evidence against it.** Before, it needed evidence for it.

| loss | options | result |
| --- | --- | --- |
| [A missed list](bugs/missed-list-strands-a-returner.md) | No bound on any closed key that fits. | Not built. A greedy key would gain room by being retired, which is [an old bug](bugs/retired-key-fills-disk.md) with a smaller backlog. |
| | No bound on blocks from before this run. | Not built. A paused node misses lists too. |
| | The bound stays only for a key whose new block the node has refused. | Chosen. |
| [Wrong sizes](bugs/history-sized-by-guess.md) | The mean of held blocks, and then the peers' parts. | Both were built earlier. Testers broke them five times. |
| | Add up the signed headers. | Chosen. It is exact with any release and room. |
| [Late blocks with few holders](bugs/late-blocks-need-their-replicas.md) | Any one holder. | The rule of an earlier version, under which [a sentry filled every disk](bugs/removed-keys-sentry-fills-every-disk.md). |
| | The signer says what is confirmed. | Not built. It may be among the dead. |
| | Holders say what they saved while they listed the key, and while they were cut off. | Chosen. |

**A closed history grows on the word of those whom the node knew before.**

| loss | options | result |
| --- | --- | --- |
| [Holders that return after the hour](bugs/holders-return-after-the-hour.md) | No deadline. | Not built. Any thief could publish on any day. |
| | A juror's word opens a second hour for all. | Not built. Every node that was stopped across a removal would open one. |
| | Only a peer that has been away since counts. | Not built. Nodes that take its blocks could not pass them on. |
| | Jurors get one hearing, for blocks from before the deadline. | Chosen. It is called off once no node misses a juror. |
| [Jurors that all missed a list](bugs/jurors-wait-for-each-other.md) | Draw the jury again at each start. | Not built. It fails if the network grew during the stop, and a thief only has to connect earlier. |
| | No jury at a start. | Chosen first. Any restart let a thief in. |
| | At a start, only jurors that ran meanwhile, if they are three. | Chosen. |

Both choices open a hole, and any fix must. A stopped holder and an old accomplice that lies about ages send the same messages. So do new nodes that saw the key return, and a thief's. Losing nothing confirmed comes first, and retiring the key closes both holes.

## What is still open

A tester (a model) broke four of the first five proofs, and suggested fixes. These proofs answer those.

**A joiner and a deleted key.** The joiner's file does not name the key, and it is promised that no hostile peer can make it deliver a block that no listed key signed. A listed key could sign the former list, but a listed key may be hostile, and would then bring in any key.
So only the operator can tell it. Running nodes could refuse a file that drops a key with retained blocks. The joiner would still read that file and lack the blocks, and a stolen key would stay listed everywhere else.
Expected failure: `TestAJoinerThatNeverListedADeletedKeyTakesItsBlocks`.

A second reader (a model) could not break this proof.

**An expired block from one holder.** `Parent` does prove a block to which an unbroken chain of headers leads down. But none leads to an archive's side branch, or to what lies below a hole or a rejected block, and a thief can pose as such an archive.
So the check stops him only if it also refuses the only copy of a confirmed block. `TestAnArchiveWithAHoleServesARemovedKeysExpiredBlock` is that honest case. Expected failure: `TestAStreamGetsNoForgedVersionOfARemovedKeysExpiredBlock`.

A second reader (a model) found that it stands for holes and side branches, but that the two tests can be told apart: the forged block's reader has held the true one. **Left to try:** keep a closed key's hashes, and refuse another expired version unless its fork was recorded by the deadline. That loses a side branch whose only archive was away until then.

**The fourth key.** A hard part of 1/n was built. Each of four keys then saves its 15 blocks of 60, but one busy key among twenty stops at 3, where it has 20. That fails in plain use, so it was not kept. No rule can do both: the room that one key takes beyond its part is another's, and no block is dropped.

**The eighth for late blocks.** Reserving it was built. The only producer then saves 53 blocks of 60 at all times, where today it saves 53 only after late blocks have filled the pool. `TestLateBlocksTakeNothingFromTheOnlyProducer` still fails.

**Late blocks that larger pools have confirmed.** Nodes give receipts for what they take into their pools. So with one slow replica, a removed key can have more confirmed than a smaller node's pool holds. That is also just what a thief with one accomplice does, whom the pool is there to bound.
Giving no receipt for a late block was built, and ends this loss. But a publish that comes 200 ms after the others have removed its key then stays pending for good, though its block spreads. That is an ordinary handover, so it was not kept. Expected failure: `TestLateBlocksThatLargerPoolsHaveConfirmedReachASmallNode`.

## Costs

- An answer to a digest grows by about five bytes for each key that takes a 240th of the room, and then by one for each other key. If it has a former key, each head takes two to six more. Earlier releases skip those.
- Catching up on a closed key lists and checks its headers twice.
- A removed key's history that fits is taken whole, which can leave the producers an eighth of a small node's room until it expires.
- An accomplice that lies about ages, or about a partition, looks like an honest minority. All removed keys together can then take the room that is free, but for an eighth. Retiring the key ends that.
- Most of a node's peers together can give one key all of its room.
- A juror that lies about ages can extend a removed key for one more hour, at a time of its choice, unless the hearing has been called off.
- A thief with most of a node's peers extends a removed key when that node starts along with its jurors, if he had a third of them at the removal, or once the jury has left.
- Holders that return after the hour are not heard if they are in no running node's jury, or if the hearing is over. Nodes behind NAT are in none.
- A key of which the store has no record, as one that never published, has the peers of the last start as its jury.
- If a running node and over two thirds of its jury missed the same list, they must be given that list.

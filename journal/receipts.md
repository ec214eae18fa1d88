# One version of a number

Exclusive receipts and the `rival` error were replaced: see [every-version](every-version.md).

## The problem

Two nodes shared a signer. A was cut off for 2 s while B confirmed blocks 2 and 3. Just after the heal A published, and got 200 for another block 2, in 11 real tries of 11.
A replica gave a receipt for whatever it had saved, and it saves both sides of a conflict.

In two schedules a producer signed a number again with no second node involved. Its last block rotted before the segment's table was durable, the store took
that for a torn write, and dropped the header with it.

## Receipts

A replica now vouches for the first version that it saved, or for a signed replacement, and answers any other with that version's header. The publish fails and names the rival.
That needed no new record: the store keeps versions in the order of their saves.

Three things were not obvious:

- **Later blocks.** A receipt covers the retained predecessors, so block 4 on top of either block 2 would have confirmed it after all. Refusing such receipts stops the chain for good. So a receipt's
  `base` lies above every contested number: the key goes on, and the contested block stays unconfirmed.
- **Headers that were turned away.** The promise binds a node once a header has been delivered. The push, the list and the recorders each dropped headers for their own reasons: a rate limit, a ban, a key
  that was unlisted for a moment, a block that was not wanted. Mending each would have left the next. Now one function sees every delivered header before any of them, and checks a signature only if the header is news about a key that signs here.
- **Rivals and being behind.** A node that held its own block 2 counted itself level with peers that held the other. It now lacks a block if most peers hold a rival of it.

## A producer's own header

| option | why not, or its cost |
| --- | --- |
| Keep the header of a torn last record | A block that really was torn never left the node. Its number would be a hole that only an operator can replace, after every unlucky power cut. |
| Tell torn from rotten by the file's length | The length can be durable before the data. |
| **Sync the table after the body, before the block leaves** | One more sync for an own block: 2 ms in the simulator. With syncs of 500 ms, a producer makes one block a second. |

The table then holds the record twice, so one flipped bit there loses nothing, and its length alone shows that the body's sync had returned. Relayed blocks still take one sync.

## A block that is lost everywhere

At `920cbc4` a hole was called lost only if nobody claimed it. In seed 41000729 peers held a few of its shreds for ever, so it was never named and the producer never confirmed again.
A loss now uses the rule of a start: the holders have stopped serving, everybody has been asked, and a quorum has answered. Two timers went.

## One relay's word

After [invented-receipts](bugs/invented-receipts.md) a bootstrap node was believed like a sentry. It could so confirm a block that had no other copy, while an honest contact
answered and lacked it. `TestABootstrapNodesWordIsNotEnoughWhileAnotherContactAnswers` showed that in simulation.

| option | why not, or its cost |
| --- | --- |
| Never believe a bootstrap node | A small network with one reachable node would confirm nothing. |
| Dial the replicas that it names | An honest one behind hard NAT cannot be dialed. A liar can answer under each key that it has made, at addresses of its choice. |
| Count only what is left without any one relay | One liar would add one false replica at most. But a replica that only the bootstrap node reaches would never count, once the producer has a second contact. |
| **Believe it once another peer has the block, or while no other contact answers** | A second contact that answers, and neither saves the block nor relays a third node's receipt, keeps it pending with `few_peers`. |

So while an honest contact answers, one lying peer that is no sentry cannot confirm a block that has no honest copy, unless one receipt is enough. It can still overstate the number of copies.

### What no rule can close

The producer's only contact that answers is its bootstrap node B. In one run B is honest, two more nodes reach only B, and B relays their receipts.
In the other B has made two keys and kept the block. The producer gets the same bytes at the same times in both: B can run those nodes itself, and the silence of other
contacts is the same whether they are dead or cut off. The first run must confirm, or no network with one reachable node ever would. So the second does too.

The same holds for [any sentry](bugs/invented-receipts.md), since one whose fellow is slow looks like one whose fellow's disk is full.

The producer keeps the block for the retention, so it spreads through the next contact. `TestReceiptsThroughOnePeerCountIfTheOperatorNamedIt` is the first run, and
`TestABlockThatALyingOnlyBootstrapNodeConfirmedSpreadsThroughTheNextContact` the second.

A tester (a model) who had not written this argument tried to break it, by reading, and failed. Asking B's replicas for proof, timing their answers, and asking an honest contact to vouch for them
each leave B able to run the nodes itself, or refuse an honest replica that only B reaches. An honest contact that lacks the block and relays only B's receipt is no second witness.
The argument rests on one choice: that such a network must confirm. Never confirming there would lose nothing.

### Two sentries

Each gives its own receipt and relays the other's. That counts twice in all, since the tally goes by keys. But when one came back with a new key and an empty disk, its address
removed only the old key's own receipt. The relayed one stayed, and two machines made three replicas. Now both go (`TestTwoSentriesThatAreCutOffAreTwoReplicas`).

## Found by later schedules

- **A rival below a peer's hole** (seed 90025404). A head names only the version at its top, so a peer with the other block 8 and the same header 12 looked level, and the node stayed ready. A peer's offer of an old rival now counts too.
- **The lab's application waited for itself** (seeds 90022695 and 92001625). It gave a block that met a rival a new number, and kept sending it ahead of a later block with a lower one. The node was right to refuse. It now sends the lowest number first.

## Vote receipts behind two sentries

A cast that waited took any copy that came back as its receipt. A sentry held its validator's vote back until a contact had sent it, but the other sentry is a contact, and it pushed the vote
to the validator like anybody's. With both cut off, 20 of 20 votes got receipts in simulation (`TestSentriesThatAreCutOffTogetherGiveNoReceipts`). Now none does.

| option | why not, or its cost |
| --- | --- |
| A sentry also holds back what first came from a fellow sentry | Not built. That includes other voters' votes, which the validator needs at once. |
| The validator names its keys and sentries in its polls | Not built. A vote can come before the poll, and an older sentry's copy would still count. |
| **A question and an answer of their own** | A wait takes a round trip to a sentry and one from there, each after up to 50 ms. Behind sentries of earlier releases it always ends unacknowledged. |

The record of which vote first came from which private peer went, with its rules for restarts. A sentry again pushes a validator its own votes, as `92772d5` does.

The first try drew any contact, and then left out the votes for which it did not count. The draw goes by score, so it can fall on one peer again and again. Fellow sentries, and the peer
that was asked last, are now left out before it.

A tester (a model) then ran this on six real processes. Casts that waited all succeeded at 1,000, 4,000 and 8,000 votes a second, and at 3,000 with one sentry cut off, and an outside node had each vote.
With both cut off none did, also after restarts. Behind two sentries of `92772d5` every wait ends unacknowledged, and behind one of each release it succeeds. That release had no such wait.

One case broke. The validator restarted while a sentry was down. That came back behind the cut, and vouched for 19 of 40 votes before the validator had dialed it again.
The validator now also names the sentries that its store remembers at their addresses (`TestASentryThatARestartedValidatorHasYetToReachGivesNoReceipt`). Two more runs had no false receipt.

Left: a sentry that the validator has never met, or has forgotten, counts as outside, since only its address is known.

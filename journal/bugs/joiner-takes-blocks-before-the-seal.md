# A joiner that still lists a sealed key takes the thief's blocks

**Fixed, unless no honest node is in reach.** **Found by** an independent tester (a model), on real processes.

## How it showed

Three of five trusted nodes had sealed a key. Another restarted on an empty disk, with the key still among its `producers`, while the thief and an accomplice were up.
In one of two runs its stream had three forged blocks and a forged sibling. It was ready, with the note `producer_sealed`.

## Cause

A start took no block of a key that has *left its lists* until it has heard the trusted nodes: `Endings.Undecided`. A key that it lists as a producer was saved at once, so the faster answer won.

## Failed attempt

[`await-the-seal`](../alternatives/await-the-seal.patch) lets `Undecided` cover every key. The test then passes, but with all trusted nodes down a start takes 10.4 s (simulated),
which fails `TestWithAllTrustedNodesDownANodeStartsAndGetsBlocks`. The chain's other tests pass. It does not cover pushes, and the fault suite was not run on it.

The 10.4 s were two waits in a row for the same silent nodes: 5 s for the agreement, and 5 s from the quorum, which forms only once the blocks are saved.

## Fix

The hold is at the disk, which fetched, pushed and passed blocks all go through. While `Endings.AwaitsSeals`, no received block is saved, and a seal drops the waiting ones that it rules out.
To the rest of the node that is a slow disk: the start's watchdog already stands still for a whole block, no claim is put off, and no push has to be fetched again.
Refusing headers, as the attempt did, would have needed a rule for each of those.

- The hold begins with a start or a sleep, before the first review. A sleep within a start begins the wait afresh, or it would use the wait up.
- It ends with the agreement's wait, or 5 s after the first peer is heard. The agreement's own clock needs a quorum, and a node without one must still get blocks.
- The two waits overlap: see `earlyWait`. The others are called once a quorum has answered, and that time counts only if the same answers then make the real quorum.
  With all trusted nodes down a start stays within the test's 6 s (simulated).

The cost: with most trusted nodes out of reach, a node that starts, wakes or was cut off saves and confirms nothing for 5 s. During the hold it still relays the thief's pushes, and shows them to its judge.

## With the trusted nodes silent

The hold ends after 5 s, since the node cannot tell silence from their being down, when promise 2 wants the blocks saved. That was taken for a pair of runs that look the same. But the honest peers know of the seal.

| option | outcome |
| --- | --- |
| Wait for ever | Not built. No node could join while they are down. |
| Believe most peers, whose heads say that the key is closed | Not built. In the test the thieves are three of the five that answer. |
| Believe any peer that says so | Not built. With the roles swapped, one liar keeps an honest key's blocks from the node. |
| Drop the blocks once the seal is known | Not built. Readers have had them. |
| **Peers pass on the trusted nodes' signed answers** | One honest peer is enough, and nobody can invent one. The trusted nodes sign nothing new. |

An answer's salt is another node's, so it proves no time. That is the price: a hostile peer can replay a seal that was withdrawn, to a node that starts while most trusted nodes are silent.
The node then refuses that key's blocks, with a note, and fetches them when those are back. So quotes count only when the hold ends, only for the nodes that were not heard, and not against a later revision.

Simulated, among twelve nodes: with quotes switched off the forged block is saved on a new disk, on an old one and after a pause, and with them in none.
Forged quotes, those of two nodes, and old ones beside three live answers seal nothing (`TestQuotesSealNoKeyAgainstTheTrustedNodes`).
On eight real processes, with all three trusted nodes killed, a joiner of `54797c30` served the forged block. With quotes it was ready with the true ones, refused that one, and had the note `producer_sealed`. Each ran once.

## A withdrawn seal came back

A second model judged that price too high. One peer could keep an honest key's confirmed blocks from a ready node for as long as three of five trusted nodes were down, among honest peers that all knew better. They had nothing to show: they dropped a seal's page when it was withdrawn.

| option | outcome |
| --- | --- |
| Quotes expire | Not built. They would protect only the first part of an outage. |
| Keep the pages that withdraw a seal too | Not built. A trusted node forgets its withdrawals when it restarts, and its runs have no order. |
| Date every page, and let the latest word on each key count | Not built. A key's absence from a paged list takes all of its pages to prove. |
| **One dated list of all its seals, in one datagram** | The latest list wins, so one honest peer is enough either way. A start passes on what it was shown, so the lists outlive restarts in turn. |

It costs one more question to each trusted node, at a start and when its seals change. A list holds 12 seals, where eight pages held about 100. If most trusted nodes restart with clocks that are set back past an earlier list, that list wins.
`TestOnePeerCannotBringBackAWithdrawnSeal` has the case that the first version's test accepted, and three more.

## What remains

- The trusted nodes are silent, a seal was once withdrawn, and only hostile peers have quotes: `TestAJoinerThatHearsOnlyOldQuotesTakesNoWithdrawnSeal`. The node fetches the blocks when they are back.
- The trusted nodes are silent, and none of the up to 32 peers that the start asks has their quotes: all are the thief's. Quotes [are now stored](restart-loses-quotes.md).

A seal that names no end was open to a thief's Record, which set the latest header without a block. Such headers now wait for the hold too: `TestAThiefsRecordGivesAJoinerNoEndForASealWithoutOne`.

## Tests

`TestAJoinerThatStillListsASealedKeyTakesNoForgedBlock` and `TestAStartSavesNoBlockOfASealedKeyThatItStillLists` (fetched and pushed; new disk, old disk and pause) fail without the hold.
`TestAStartWithNoQuorumGetsBlocksThoughNoTrustedNodeAnswers` has its bound.
`TestAJoinerThatHearsNoTrustedNodeTakesNoForgedBlock` fails without quotes. `TestAJoinerThatHearsOnlyThievesTakesNoForgedBlock` is expected to fail.

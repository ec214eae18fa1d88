# A joiner that still lists a sealed key takes the thief's blocks

**Fixed, but for two cases.** **Found by** an independent tester (a model), on real processes.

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

## What remains

- Too few trusted nodes answer within the 5 s. The node cannot tell that from their being down, when promise 2 wants the blocks saved.
- The seal names no end. The node's latest header then stands for one, and a thief's Record sets that without a block. A probe showed it after the fix; with a named end the same Record gains nothing.
  By reading, a header that moves the base can do the same. To put Records off during the hold was not tried: they are what keeps a producer with a lost disk from using a number twice.

## Tests

`TestAJoinerThatStillListsASealedKeyTakesNoForgedBlock` and `TestAStartSavesNoBlockOfASealedKeyThatItStillLists` (fetched and pushed; new disk, old disk and pause) fail without the hold.
`TestAStartWithNoQuorumGetsBlocksThoughNoTrustedNodeAnswers` has its bound.
`TestAJoinerThatHearsNoTrustedNodeTakesNoForgedBlock` and `TestAThiefsRecordGivesAJoinerNoEndForASealWithoutOne` are expected to fail.

# A joiner that still lists a sealed key takes the thief's blocks

**Open.** **Found by** an independent tester (a model), on real processes.

## How it showed

Three of five trusted nodes had sealed a key. Another restarted on an empty disk, with the key still among its `producers`, while the thief and an accomplice were up.
In one of two runs its stream had three forged blocks and a forged sibling. It was ready, with the note `producer_sealed`.

## Cause

A start takes no block of a key that has *left its lists* until it has heard the trusted nodes: `Endings.Undecided`. A key that it lists as a producer is fetched at once, so the faster answer wins.

## Attempt

[`await-the-seal`](../alternatives/await-the-seal.patch) lets `Undecided` cover every key. The test then passes, but with all trusted nodes down a start takes 10.4 s (simulated),
which fails `TestWithAllTrustedNodesDownANodeStartsAndGetsBlocks`. The chain's other tests pass. It does not cover pushes, and the fault suite was not run on it.

## Test

`TestAJoinerThatStillListsASealedKeyTakesNoForgedBlock` is expected to fail.

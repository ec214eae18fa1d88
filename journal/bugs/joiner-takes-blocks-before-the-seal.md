# A joiner that still lists a sealed key takes the thief's blocks

**Open.** **Found by** an independent tester (a model), on real processes.

## How it showed

Three of five trusted nodes had sealed a key. Another restarted on an empty disk, with the key still among its `producers`, while the thief and an accomplice were up.
In one of two runs its stream had three forged blocks and a forged sibling. It was ready, with the note `producer_sealed`.

## Cause

A start takes no block of a key that has *left its lists* until it has heard the trusted nodes: `Endings.Undecided`. A key that it lists as a producer is fetched at once, so the faster answer wins.

## Not tried

To let `Undecided` cover every key, and pushes too. Each start would then fetch a round trip later, or 5 s later with most trusted nodes down.

## Test

`TestAJoinerThatStillListsASealedKeyTakesNoForgedBlock` is expected to fail.

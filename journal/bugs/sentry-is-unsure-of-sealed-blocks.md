# A sentry holds up every search for sealed blocks that it will not take

**Found by** an independent tester (a model), on real processes. It came with [sealed keys](../sealed-keys.md), and was never released.

## How it showed

A validator behind a sentry returned with blocks 1 to 3 of a sealed key. Blocks 4 to 6 had expired everywhere, so no hash named the first three.
A joiner's stream had neither a block nor a gap after eight minutes, when the run was stopped. Its status had `block_excluded`.

## Cause

A sentry is `unsure` for as long as its private peer offers the block. It never took this one, and the offer never ended.
The searching node itself counts such an offer for only 10 s. A search that a node carries for another did not.

A wrong guess: that two holders could take turns, each getting its 10 s anew. Keeping their times changed nothing in the failing runs.

## Fix

A carried search applies the same rule to an offer. In 24 simulated runs the gap came after 22 to 24 s. Before, the 8 with the validator had none in four minutes, and the others took 40 s. On real processes it came after 21 s, in two runs.

The earlier gap then made `TestASealedKeysExpiredBlockBelowAHoleIsAGapUntilTheListsNameIt` fail, since the note was missing at that moment. A holder that had been idle for 10 s was forgotten,
and its next answer counted as the start of a walk, which hides the note for a second. So the guess was a fault after all: a holder now keeps its time for as long as the search lasts, or until its place is needed.

## Test

`TestASearchEndsThoughASentryDoesNotTakeItsValidatorsSealedBlocks`

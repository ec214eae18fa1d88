# A request that a crash had cut off got success for a standby's block

**Found by** the fixer of [the first half](failed-request-takes-standbys-block.md) (a model).

## How it showed

A request had its number but no block yet. A standby's block with the same bytes and number came, and the node crashed. The retry was given that block, so two requests shared one.

## Cause

A start took an unsettled request to have succeeded if the store had reached its number. It could not tell who had saved the block, and a header alone was enough.

## Fix

A block from a peer is saved with an age of at least 1 ns, so an age of zero marks the blocks that this node made. A start leaves a request its number only if such a block is there, and writes that down. Otherwise the retry gets `ambiguous`.

## Test

`TestARequestThatACrashCutOffDoesNotTakeAStandbysBlockThatHadCome`, and `TestOnlyItsPublisherHasMadeABlock`. The first saved the peer's block with the very call that its neighbour uses for the node's own. It now gives the block an age.

## Other options, and wrong guesses

Disowning every unsettled request would be safe too, but a retry after a plain crash would then get `ambiguous` for its own block.

## Cost

If the block of a request that a crash cut off is also damaged or unreadable at the next start, the retry gets `ambiguous` in place of that block.

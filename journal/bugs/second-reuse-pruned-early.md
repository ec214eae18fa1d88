# A number that was used again could be pruned early

**Found by** a model that read earlier pages of the journal.

## How it showed

Not seen in a run. A block that reused a number while an earlier reuse held the base was dropped with the old blocks above it, at any age.

## Cause

Pruning dropped all of a producer's blocks up to a number, and after three hours nothing held that number back.

## Fix

The base still rises, but a block that is younger than retention stays below it.

## Test

`TestASecondNumberThatWasUsedAgainGetsItsFullRetentionToo`. The test of a producer that keeps its history alive with rivals had asserted the loss; it now checks that the base rises, the old blocks go, and the rivals go in their own time.

## Other options, and wrong guesses

Holding the base without limit would let a producer keep all its blocks.

## Cost

A new node does not ask for such a block, since it lies below the base.

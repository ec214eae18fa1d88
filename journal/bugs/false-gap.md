# A stream got a gap for blocks that a connected peer served

**Found by** a tester (a model).

## How it showed

With no fault, 10 of 24 streams at 48 nodes ended with `gap 1 to 10` while one ready peer answered 200 for each block.

## Cause

The node gave up 1.5 s after it had asked one or two random panels of 8. The other peers were never asked.

## Fix

`chain/gap.go` sends a List for the very range to every peer. Each contact and remembered node must say no, or be silent for 10 s. One that names the block, or is heard and does not answer, prevents the gap. A minority of those loses its veto in the end (`busy-holder-false-gap.md`).

## Test

`TestOneHolderAmongManyContactsPreventsAGap`, `TestAHolderWhoseAnswersAreLostIsAskedAgain`. `TestAMinorityThatDeliversNothingOnlyDelaysAGap` guards the other side.

## Other options, and wrong guesses

A sweep of Digests was proposed. Heads leave out blocks below a hole, so that would have left `gap-too-wide`. A holder with which the node has no session, and which it does not remember, is still not asked.

## Cost

One List to each peer for each gap. A gap takes 10 s while a remembered node is down, or if the node remembers 64, and 30 s against a peer that does not answer.

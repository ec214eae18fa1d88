# A lowered rate limit kept earlier blocks out

**Found by** a tester (a model).

## How it showed

After a limit was lowered, a returning node was ready with 4 of 300 confirmed blocks, and blamed the producer.

## Cause

History was priced at today's limits.

## Fix

A backlog that most peers had long held when the node met it is not charged, and a start waits for it.

## Test

`TestALimitThatWasLoweredDoesNotKeepEarlierBlocksOut`.

## Other options, and wrong guesses

Letting in whatever most peers hold, at any time, overrode a node's own lower limit: `TestTheOnlyActiveKeyMakesNoNodeUnreadyByPassingItsRate` failed. So blocks that they take while the node is refusing the producer do not count. A backlog that only a minority holds, or that peers have held for under 7 s, is still priced at today's limits.

## Cost

If most of a node's peers lie, only the producer's share of the disk bounds such a backlog.

# A lowered rate limit kept earlier blocks out

**Found by** a tester (a model).

## How it showed

After a limit was lowered, a returning node was ready with 4 of 300 confirmed blocks, and blamed the producer.

## Cause

History was priced at today's limits.

## Fix

A backlog that most peers hold during its start, or have long held when it meets it later, is not charged, and a start waits for it.

## Test

`TestALimitThatWasLoweredDoesNotKeepEarlierBlocksOut`.

## Other options, and wrong guesses

Letting in whatever most peers hold, at any time, overrode a node's own lower limit: `TestTheOnlyActiveKeyMakesNoNodeUnreadyByPassingItsRate` failed. So blocks that they take while the node is refusing the producer do not count. A backlog that only a minority holds is still priced at today's limits.

## Cost

If most of a node's peers lie, only the producer's share of the disk bounds such a backlog.

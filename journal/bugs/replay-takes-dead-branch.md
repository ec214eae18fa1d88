# A replay delivered a dead branch in place of confirmed blocks

**Found by** the tester of the core (a model).

## How it showed

A producer replaced its pending blocks 2 and 3, and went on to 6. Streams that were opened long afterwards delivered the two replaced blocks, and named the confirmed ones only in conflicts. A failover with two unconfirmed blocks did the same.

## Cause

A stream looked one block ahead. Each version of 2 was named by a version of 3, so the one that was saved first won.

## Fix

It follows the branches until one is left, for up to 4,096 blocks.

## Test

`TestAReplayTakesTheBranchOnWhichTheKeyWentOn`.

## Other options, and wrong guesses

The finder proposed the ancestor of the highest block. That walks the whole history at each fork, and fails at a hole. Walking forward costs only the length of the dead branch.

I also gave a tie to a replacement, and [took that back](replay-takes-stale-replacement.md).

## Cost

None where a number has one version. The documented order of choice has one more step.

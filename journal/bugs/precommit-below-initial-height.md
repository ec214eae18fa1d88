# A precommit below the first height ended a CometBFT node

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

With `initial_height` 1000, a peer answered a catch-up with an unsigned precommit for height 999. Consensus panicked on its missing last commit.

## Cause

The inbox checked which votes consensus can use. Catch-up passed on all.

## Fix

Both ask one predicate, `takesVote`.

## Test

`TestAPrecommitFromBeforeTheFirstHeightIsIgnored`, whose node ended before.

## Cost

A catch-up reads the round's state once for each vote. Broadcast votes are untouched.

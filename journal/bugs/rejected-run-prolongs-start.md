# A run of rejected blocks prolonged a start

**Found by** an independent tester (a model), with the case `rejected-run-prolongs-start`.

## How it showed

With 300 rejected blocks and a judge of 50 ms, a restart took from 26 s to over 60 s.

## Cause

That of [the unready node](rejected-run-makes-node-unready.md): the peers' claims were never exhausted.

## Fix

The same. The case's restarts take 1.1 to 2.1 s.

## Test

`TestAStartWaitsForASlowJudgeToAcceptABlockAmongRejectedOnes`, and the test of that bug.

## Cost

A start still has the whole run judged once, since an accepted block may lie in it. In the simulator, 400 rejected blocks and ten more a second take 6.4 s, or 15 s with a judge of 1.5 s.

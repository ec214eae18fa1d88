# Deferred blocks overloaded the judge, so a start never spared them

**Found by** an independent tester (a model).

## How it showed

With 600 deferred blocks of one key, and a judge that took 20 ms for each in turn, a restart was unready after 50 s.

## Cause

The [first fix](deferred-block-blocks-a-start.md) took no `not_yet` for the judge's word while any call had lately failed. Under that load some always had.

## Fix

It is the judge's word if the judge has answered for that block, and for anything in the last 4 s.

## Test

`TestANotYetStandsThroughOtherItemsFailuresUntilTheJudgeFallsSilent` tests the rule. Only the tester's script shows the whole start.

## Cost

None. Such a key still keeps the judge busy: that start now takes 5 s.

## A slower judge

At 50 ms a verdict it still took 22 to 44 s. The first calls carried all 600 blocks, and timed out. The judge went on with them, so the next ones timed out too.
A judge now first gets calls of two blocks, which at most double with each round of parallel calls. Beginning at 8 and doubling with each answer passed the script, but still silenced the judge for seconds. The script then took 5 s at 50 ms and at 100 ms.
`TestABacklogDoesNotBuryASlowJudgeBeforeItsFirstAnswer` failed before. A quick judge takes five rounds of calls to reach full batches, once in a run.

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

None. Such a key still keeps the judge busy: that start now takes 5 s, but 44 s if each verdict takes 50 ms.

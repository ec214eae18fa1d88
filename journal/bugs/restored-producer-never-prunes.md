# A restored producer at its disk limit never pruned, saved or got ready

**Found by** the tester of the operator's tools (a model).

## How it showed

After 75 s it held blocks 1 to 83 of 140, all confirmed and the first 70 past retention, and `force-ready` failed.

## Cause

During a start all own blocks were kept as possibly unconfirmed, and the start could not end without room. The same rule had the opposite flaw afterwards: with the last block damaged nothing was pending, so unconfirmed blocks below it were pruned.

## Fix

An own block is safe to prune once a confirmation is known, from this run or from `answers`, or during a start once most peers have passed it. Otherwise it stays, pending or not, unless the key has gone on through another node.

## Test

`TestANodeWithRoomForOneRetentionPeriodCatchesUpAfterALongStop`, `TestUnconfirmedBlocksOutlastRetentionWhenTheLastIsDamaged`.

## Cost

None.

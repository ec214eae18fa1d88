# A node kept its failed block against a confirmed one whose replicas were down

**Found by** the second tester of the fixes to failovers (a model).

## How it showed

A standby's block was confirmed by two replicas, which then died. The primary's rival had reached the three other peers. It was told `rival`, and still built on its own block.

## Cause

[A fix](validator-drops-confirmed.md) made a rival need more than its maker's word. But a maker answered at second hand even if it knew its block to be confirmed.

## Fix

A node that knows a version to be confirmed answers a poll at first hand.

## Test

`TestAStandbyDefendsItsConfirmedBlockWhileItsReplicasAreDown`.

## Cost

None.

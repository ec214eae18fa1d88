# A restarted standby signed a confirmed number on old answers

**Found by** a tester (a model), on real nodes, while it tried to break a fix.

## How it showed

A standby started after block 2. Later two trusted nodes confirmed block 3 in a partition, and the primary died. The standby had other bytes confirmed as block 3.

## Cause

The [survey of the trusted nodes](lost-disk-signs-a-confirmed-number.md) ran at the end of each start, and counted for good.

## Fix

A survey admits a signature for 5 s. It is owed until the key's latest header has been made on this disk, or the operator waives it.

## Test

`TestFailover_AStandbysOldAnswersDoNotCount`, which failed before. The tester's script passes.

## Cost

The first publish after a failover takes one more round trip to the trusted nodes.

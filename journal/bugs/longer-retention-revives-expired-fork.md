# Raising `retention` handed expired forks to every reader

**Found by** an independent tester (a model), on real processes.

## How it showed

A block had been replaced ten hours before, and one node kept it for a consumer. The retention went from 1h to 24h by rolling restart. The other nodes saved both versions again, and their readers got them: 4 runs of 4.

## Cause

`mayBeSibling` called a version below the base fresh by today's window. The store's memory of what it has pruned lasts one run.

## Fix

Each run records its window. After a raise, the age up to which a sibling counts as fresh grows from the old window as time passes, downtime included.
The time of the last pruned block, for each key, would have needed the same care with downtime, and more state.

## Test

`TestALongerRetentionBringsNoExpiredForkBack`.

## Cost

Two fields in `heads.log`, which earlier releases ignore. They recorded no window, so upgrade a node before the restart that raises its retention.

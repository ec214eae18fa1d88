# Restarted holders hid a loss from readers of groups

**Found by** an independent tester (a model), on real nodes.

## How it showed

While a voter was cut off, all holders were restarted in turn. Readers of its group were never told of its lost votes.

## Cause

A holder answered `Uncounted` for any period before its start, also for one whose census it forwarded, and the asker ignored that.

## Fix

A voter marks a period in which nobody fetched the votes that it gave up, and the mark travels with the census. A holder that forwards such a period answers that it lacks votes, so readers report `unknown`.

Answering so for every forwarded period would be wrong: a voter forwards all its periods once it has outlived its holders, so each rolling restart would give false reports.

A voter also took a peer that had been narrow in between for a witness of that time. It no longer does.

## Test

`TestAccounts_RestartedHoldersHideNoLossAndInventNone` holds both sides.

## Cost

One optional byte in a VoteCensus. Voters and holders of `dfdd41a6` do not pass the mark on.

One case is left: the votes were acked by holders on the voter's side of a partition, and every holder of both sides restarts before it ends. The voter then has no sign of a loss, and a census does not say of which group a vote was. `TestAccounts_APartitionThatOutlastsAllHoldersIsReported` is marked as open. Counts by voter and group would close it, and have not been tried.

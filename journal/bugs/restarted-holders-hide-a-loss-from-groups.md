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

## A partition that outlasts all holders

If holders on the voter's side acked the votes, and every holder of both sides restarted before the heal, the voter had no sign of a loss. A census does not say of which group a vote was.

Holders that are in touch agree on a period's digest, and two sides that had votes do not. So accounts now carry the digest, narrow nodes keep it, and a voter forwards it with its counts. A reader whose own differs reports `unknown`.
A rolling restart gives equal digests, and no report. Counts by voter and group would give a number, but need memory for each voter's groups, and were not built.
`TestAccounts_APartitionThatOutlastsAllHoldersIsReported` failed before.

An account grows by 4 bytes a period, 256 at most, and a narrow voter that reads nothing now gets one every 2 s. A census has one more optional field. `dfdd41a6` skips both, and passes neither on.
If the voter restarts too, no running node knows of its votes.

# A node whose peers were its servers of state sync repeated transactions

**Found by** an independent tester (a model), on real processes.

## How it showed

A node behind two sentries had synced its state from them, and was paused for 15 s. In three runs of three, 5 to 26 of 50 transactions were committed twice. The caches held four.

## Cause

[A private peer is no way to the chain](reoffers-commit-twice.md), so nothing is held back for what it was given. The node knew such peers by their exemption from its limits, which the `rpc_servers` have too.

## Fix

It goes by `PrivatePeers`. The other uses of the exemption are about those limits.

## Test

`TestAServerOfStateSyncCountsAsAWayToTheChain`, which failed before. The tester's case passes, three of three.

## Cost

None.

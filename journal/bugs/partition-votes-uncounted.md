# After a partition, neither side counted the other's votes

**Found by** a review of the journal (a model).

## How it showed

Six nodes were split in halves for 30 s, with voters on both sides. Each node lacked about half of the votes, and counted almost none.

## Cause

Peers compared only how many votes they had in each period. A node's own side's votes hid as many of the other side's.

## Fix

A node keeps a census: each voter's votes in each period. An answer to a poll has a digest of each period's census. Where that differs, the node reads the peer's census and counts its losses voter by voter. One voter is on one side, so nothing hides them.

## Test

`TestBothSidesOfAPartitionCountEachOthersVotes`, and `TestAPartitionOfManyVotersIsCountedOverLossyLinks` for several pages. `TestAFalseCensusAddsNoMoreThanTheNetworkCouldHaveCarried` and `TestTheCensusIsBounded` hold the bounds. Eight real nodes were split for 31 s. Each lacked 967 votes and counted 967, where 87fee5a counted none.

## Other options, and wrong guesses

Counts in a fixed number of buckets need no new message, but voters of both sides share the buckets. The first version counted 81 votes twice on a slow node, where they still waited in a queue when their period was compared. A period now waits for those. It also read pages that it had not asked for: `TestACensusThatNobodyAskedForIsNotRead`.

## Cost

Two new messages, and 4 bytes for each period in an answer to a poll, up to 256. About 10 MB of memory at most. A node that keeps losing votes reads up to 5 KB a second of censuses. Only upgraded peers keep one. A key that votes on both sides at once can still hide some of its own votes.

It also costs CPU. The simulator took 17% more than at 87fee5a with 500 nodes, so three commits were profiled with `--nodes 200 --workers 1`, once each, on a shared machine:

| seconds of CPU | 87fee5a | 135a0f9, before the census | 15bbed6 | of those, the census |
| --- | --- | --- | --- | --- |
| `larkspur.toml` | 46 | 56 | 48 | 1.2 |
| `vote-storm.toml` | 89 | 101 | 106 | 6.4 |

The census takes three binary searches for each vote at each node: two for the voter's row, and one in the list of voters. That is no accident, and is left as it is.
No other fix stands out in the storm's profile. The totals are noisy: the stand-in verifier, whose code had not changed, took 23% longer at 15bbed6.

# Votes that a node and its only peer both missed are not counted at that node

This has since been fixed for a peer that was cut off. For one that was stopped, only the time shows: see [votes-counts](../votes-counts.md).

**Found by** the tester of the clients (a model). Still open.

## How it showed

The only reachable node, a sentry, was stopped for 13 s. Each of its two validators missed 370 votes and counted none. A node behind symmetric NAT missed 382 and counted 12. Those three each counted 28 of their own votes as `vote_not_spread`, which covers 56 of the 370. The other 314 came from two nodes behind NAT that still reached each other, and counted nothing.

## Cause

A node learns of missed votes from its peers' tallies, and its only peer had missed them too. Their voters had seen them spread. A peer that was cut off counts its own loss, but one that was stopped does not.

## Fix

None was tried: it was found too late to change the votes safely. A peer would have to pass on the counts of votes that it never had.

## Test

`TestVotesThatANodeAndItsOnlyPeerBothMissedAreCounted` is expected to fail. Its sentry is cut off for 13 s. The validator lacks 331 votes, and it and the voters count 2.

## Other options, and wrong guesses

The first guess was that the voters had counted them. That holds only for voters that were themselves left without a peer.

## Cost

None.

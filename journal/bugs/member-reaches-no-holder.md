# A member that reached no holder lost all votes in silence

**Found by** an independent tester (a model), on real nodes.

## How it showed

A member with only IPv6, on TCP, or cut off from the fastest nodes alone was ready and got 0 of 750 votes. Its own 750 accepted votes reached no reader, and nobody was told. `977975b4` delivered them.

## Cause

A node went narrow once it saw four faster holders, whether or not its peers reached them. Recovery and the census pass only between holders. The member's last hop ended at narrow nodes, whose ack counted as proof.

## Fix

A narrow node names a holder, and becomes a bridge for a peer that cannot reach it. That peer sends its casts through first hops, and refuses them if no bridge has room. [votes-bridges](../votes-bridges.md) has the options.

## Test

`TestBridge_JoinsMembersThatReachOnlyNarrowPeers` and `TestBridge_CastsAreRefusedIfNoPeerHasRoom` failed without the fix. `TestBridge_AStrangerMakesFewPeersHold` holds the bound. The acceptance script passes with IPv6, with the cut, and in a copy with the member on TCP.

## Cost

Up to four more holders in such a neighbourhood. A VoteInterest has up to 11 more bytes, which `dfdd41a6` skips. A narrow peer of `dfdd41a6` is no bridge. The member gets its votes by recovery, so about half a second later than by the push.

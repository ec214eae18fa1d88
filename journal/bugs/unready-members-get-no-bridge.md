# Two unready members got no bridge

**Found by** an independent tester (a model), on real nodes.

## How it showed

Two members with only IPv6 caught up on 48 MB of blocks, and the holders of votes had only IPv4. A member's stream got 0 of 500 votes, and was told only once the node was ready. `dfdd41a6` lost them too.

## Cause

A node that reached some holder did not look at its neighbours' anchors while it was unready. That stood for "has yet to meet its neighbours", but lasts through a whole catch-up. Each member was the other's holder.

## Fix

An unready node looks too, and goes on as a ready one once it has missed an anchor for 5 s without a break. A wait from the node's start was the other option. It would not cover a node that meets its neighbours again after a partition.

## Test

`TestBridge_UnreadyMembersGetOne` lost all 800 deliveries without the fix. Its first draft passed, since some anchors were members, and the ready side asked. The acceptance script gets 500 of 500.

## Cost

An unready node that misses an anchor for over 6.5 s can make a neighbour a holder for 16 s, within the bound of four bridges. No format changes.

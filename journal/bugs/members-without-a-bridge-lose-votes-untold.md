# Members without a bridge lost votes in silence

**Found by** an independent tester (a model), on real nodes.

## How it showed

Two members have only IPv6, the holders of votes only IPv4, and all votes exceed 70% of each common peer's downlink. A member gets 0 of 500 votes, and its own 500 accepted ones reach no fast node.
It is ready, has no note, and no stream is told. `dfdd41a6` does the same. A single member refuses casts, and is told `unknown`.

## Cause

`bridge.seek` took a node for alone only if it reached no standing holder, and the other member is one. Only a node that is alone refuses casts. The two also vouch for each other's census.
The fast nodes reach every anchor, so nothing shows them the rift.

## Fix

A node is also alone if most of its live neighbours name anchors that it misses. A majority is needed, or one stranger with a false anchor could stop a node's casts. The larger side never has one, since the narrow nodes mostly name its holders.

- While it is alone, a node casts through those neighbours, which reach both sides. It hands them its own votes of the window again, since only its own side may have acked those.
- After 3 s it refuses casts, and lets no peer vouch for that time. So its streams are told `unknown`.

## Test

`TestBridge_MembersWithoutOneLoseNothingUntold` failed before. It now also casts a vote before the member can have noticed, which is lost untold unless the window is handed on again.

## Cost

If most of a neighbourhood's holders die at once, the others can refuse casts and report `unknown` until their neighbours have named new anchors, should that take over 3 s. No format changes.

## What is left

If neither side has most of the common neighbours against it, both stay silent (`TestBridge_EqualSidesWithoutOneLoseNothingUntold`, expected to fail).
Left to try: have a narrow node without room pass on the census alone, which is small. Both sides would then count their losses. It needs a change of the protocol.

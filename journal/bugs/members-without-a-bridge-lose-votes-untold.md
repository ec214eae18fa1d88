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

## Equal sides

If neither side had most of the common neighbours against it, both stayed silent. A narrow node that is asked for a bridge and cannot be one now reads the census of both sides, and forwards it to both.
No new message is needed: a narrow node could already forward periods. Each side counts the other's votes as lost, and holders that are connected in another way report nothing.
`TestBridge_EqualSidesWithoutOneLoseNothingUntold` failed before.

The first attempt forwarded only periods that are no longer recent, as voters do. That takes over 33 s, and a third of the losses were untold after the promised 30 s. So a narrow node's poll may now show any period that has ended, and vouches for none.
Reporting `unknown` whenever a node lacks a bridge was not built: two holders that miss only each other would report it for ever.

It costs such a peer two censuses a second for each asker, within the 1,000 rows a second of any node. The votes are still lost. A narrow peer of `dfdd41a6` passes nothing on.
A holder that is starved or jammed asks for no bridge, so its counts pass only if the other side asks.
If both sides are starved, the loss is silent, even where a peer has room to be a bridge. `TestBridge_StarvedSidesLoseNothingUntold` is marked as expected to fail, and loses no vote without the starvation.

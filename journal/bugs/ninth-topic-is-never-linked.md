# A ninth topic was never linked

**Found by** an independent tester (a model).

## How it showed

Posts on topics 9 to 12 got 202 and reached nobody. With links on eight topics, every request to that peer got 429.

## Cause

Each topic is a connection, and a peer could open 8 in all, while a node may have 16 topics. The limits for an origin and for all were too low for them too.

## Fix

Each topic's connections are a pool with its own limits, in both directions. A node also keeps its own handshakes with one peer to half of what that peer allows at once, so that 24 dials at once all succeed.

## Test

`TestServicesThatAreApartTakeNoPlacesFromOthers`.

## Other options

One connection for all of a peer's topics would change the wire, and a stalled topic could hold up the others.

## Cost

Each topic can have 256 connections. The limit on memory for their data is still one for all.

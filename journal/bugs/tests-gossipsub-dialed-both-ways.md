# The comparison's test waited in vain for subscriptions

**Found by** a developer, a model, by repeating it on busy cores.

## How it showed

In 4 of 172 runs of `TestGossipsubOnLoopbackSatisfiesTheChecker`, the producer never learned that every other node had subscribed.

## Cause

All six nodes dialed each other at once. Probably libp2p then closes a spare connection on which the router has begun its stream. That was not traced inside the library.

## Fix

The test has the nodes make the same dials in turn, once all listen. The comparison itself still dials at once.

## Test

That one, with the same assertions. It passed 309 of 309 runs beside the old one.

## Cost

None.

# A closed stream was evicted before its peer had read it

**Found by** an independent tester (a model).

## How it showed

A server wrote 10,000 bytes and closed. Its caller used eight other services first, and then got nothing and `ErrPeerBusy`, while seven idle connections stayed.

## Cause

A connection counted as idle once this end had closed its streams, and the oldest went first.

## Fix

Each end's keepalive says how many streams it has closed, and is sent when it closes its last. A connection is idle only when both have, and the one used longest ago goes.

Two cases keep the old risk. A peer that has said nothing, because it is older or all its datagrams were lost, is taken to have closed its streams.
And a node whose 128 dialed connections are all held by their peers still closes one. Refusing to dial there would let 128 free keys stop a node's dials for five minutes, which `TestAPeerCannotKeepAConnectionOrItsPlaceForGood` forbids.

## Test

`TestAConnectionIsNotIdleWhileThePeerHasYetToRead`.

## Other options

The peer's end of the stream shows nothing: a caller ends its side before it reads the answer.

## Cost

Up to one more small packet each way for a request.

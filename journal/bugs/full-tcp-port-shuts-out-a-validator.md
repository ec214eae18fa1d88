# A full TCP port shut out the sentry's validator

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

With its 39 places taken, a sentry closed its validator's connection after each handshake.

## Cause

The connections knew nothing of the peers that the overlay protects.

## Fix

A session's datagrams say whether the operator has named the peer, as private or trusted. Another caller makes room for such a one.

## Test

`TestAFullPortHasAPlaceForANamedPeer`, which failed before. The acceptance script passes.

## Cost

A peer that is named while it is connected counts from its next handshake.

# A peer dialed over TCP panicked a later catch-up

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

The RPC's `dial_peers` named a node on CometBFT's own layer. It was admitted, and a type assertion in `pickPeer` then failed.

## Cause

Limits of zero peers do not stop an explicit dial.

## Fix

The switch has a filter that refuses each peer that it connects itself. Peers on streams do not pass through that filter.

## Test

`TestAPeerThatIsDialedOverTCPIsNotAdmitted`, which failed before.

## Other options, and wrong guesses

Skipping such peers in `pickPeer` would have left them with the consensus reactor, which is meant to have none.

## Cost

None.

# Replayed manifests put an honest producer over its rate

**Found by** the reviewer (a model).

## How it showed

In a unit test, a peer pushed twelve old headers to a node that lacked them. The node named a producer at a third of its limit as over its rate.

## Cause

A push beyond the allowance for relaying marked the producer, although anybody can push an old header.

## Fix

That allowance only declines the push. The mark rests on the allowance for saving alone.

## Test

`TestReplayedManifestsDoNotPutAProducerOverItsRate`.

## Other options, and wrong guesses

A replay still uses the allowance for relaying. Live blocks are then pulled until it has refilled.

## Cost

None.

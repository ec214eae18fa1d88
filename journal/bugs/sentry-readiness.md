# A validator and its sentry vouched for each other

**Found by** an earlier tester, as two leads (a model).

## How it showed

In the chain's test world, a validator whose only sentry was down stayed ready. And with one confirmation, a sentry that restarted with no other peer in reach got ready by its validator's answer.

## Cause

Silence counted only for a node that remembers three peers. A private peer counted as a ready peer, although it is ready only by its sentries' word.

## Fix

Behind sentries 10 s of silence always begins a start. Private peers are not counted among a quorum's ready peers.

## Test

`TestAValidatorThatHearsNoSentryIsNotReady`, `TestItsOwnValidatorIsNoQuorumForASentry`.

## Other options, and wrong guesses

None.

## Cost

A validator refuses to publish and vote from 10 s after its last sentry fell silent, until one is ready again.

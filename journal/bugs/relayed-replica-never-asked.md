# A block stayed pending with enough receipts

**Found by** the random schedules (seed 1423).

## How it showed

In a network of three, a standby's block had two receipts and was never confirmed.

## Cause

Both had come through one relay, and [invented-receipts](invented-receipts.md) asks for a second sender. By then the producer had stopped relaying, and it never asked a peer whose receipt it already had.

## Fix

It skips only the peers that have answered themselves.

## Test

`TestAReplicaWhoseReceiptWasRelayedIsAskedItself`.

## Other options, and wrong guesses

Bisection pointed to a change of the start, which had only moved the timing.

## Cost

None.

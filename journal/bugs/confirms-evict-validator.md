# A stranger's Confirms kept a validator from being confirmed

**Found by** a review of the code (a model).

## How it showed

200 datagrams a second to a sentry left its validator's blocks pending.

## Cause

The sentry kept the latest 64 asks about a producer, whoever sent them, and the validator's was gone when the receipts came.

## Fix

The asks of private peers and of the producer's own node have their own room. In each room, the peer with the most asks loses its oldest.

## Test

`TestAStrangersConfirmsDoNotKeepReceiptsFromAValidator`.

## Other options, and wrong guesses

The trial fix, 8 asks a peer, falls to eight strangers, and is too few for a validator that publishes 100 blocks a second.

## Cost

None.

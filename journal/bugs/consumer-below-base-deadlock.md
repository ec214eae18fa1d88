# A consumer below the base could not go on once later blocks had filled the store

**Found by** a tester (a model).

## How it showed

An application moved to a new node, with a cursor that was over an hour old, and was then slow. Live blocks filled the store. Its next block was on a peer but never fitted, so it got neither a block nor a gap.

## Cause

Room was kept, and a share could be exceeded, only for a hole above the base.

## Fix

A producer's first hole is sought from its lowest consumer on, if that stands below the base.

## Test

`TestLaterBlocksLeaveRoomForAConsumerThatStandsBelowTheBase`, for the limit and for a share.

## Other options, and wrong guesses

A store that an earlier release has already filled in this way still needs a higher limit.

## Cost

While a consumer stands below the base, the node stops saving up to 16 MiB sooner.

# A `force-ready` that failed took effect later

**Found by** the review, as a lead (a model).

## How it showed

A node whose disk refused writes answered `force-ready` with an error. When the disk recovered, it got ready with no quorum.

## Cause

The start stayed marked as forced after the caller had given up.

## Fix

The mark is taken back when the call fails.

## Test

`TestAForceThatFailedDoesNotTakeEffectLater`.

## Other options, and wrong guesses

None.

## Cost

None.

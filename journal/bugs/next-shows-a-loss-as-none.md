# `VoteStream.Next` showed a loss of unknown size as none

**Found by** a reviewer (a model), by reading.

## How it showed

`Next` and `Borrow` returned 0 missed votes after a report of `unknown`.

## Cause

They summed up the counts, and that report has none.

## Fix

Each such report counts as 1.

## Test

`TestMissed_ALossWithoutACountIsNeverShownAsNone` replaces `TestALossWithoutACountWakesReadAndNotNext`, which held the old behaviour.

## Cost

`Next` can now return with no votes in a time without peers.

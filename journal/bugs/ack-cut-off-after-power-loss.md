# An acknowledgement that was cut off after a power loss was forgotten with no note

**Found by** the fixer of [the first half](lines-cut-off-consumers-log.md) (a model).

## How it showed

Power was lost just after an acknowledgement, and its lines were then cut off `consumers.log`. The node started with no note, and the consumer got those blocks again.

## Cause

The copy in `consumers.expected` was not synced, so the power loss took it.

## Fix

The copy is synced before the acknowledgement is answered.

## Test

`TestAnAcknowledgementThatIsCutOffAfterAPowerLossIsNoticed`.

## Other options, and wrong guesses

If the second write fails, the acknowledgement still succeeds: the journal has it, so an error would be untrue.

## Cost

An acknowledgement takes two syncs in place of one.

# A consumer did not keep rivals that it had never heard of

**Found by** the tester of the clients (a model).

## How it showed

An application acknowledged blocks 3 to 5 of a branch that lost, and went away. Its node saved the other branch, and pruned blocks 3 to 5 of both after 90 minutes. Two confirmed blocks were never named.

## Cause

An acknowledgement released every version up to its number.

## Fix

It releases no contested number with a version that was saved after the acknowledged block. The same holds for numbers that its lineage marks as unheard.

## Test

`TestAnAcknowledgementReleasesNoRivalThatWasSavedAfterItsBlock`.

## Other options, and wrong guesses

The node does not know which conflicts a consumer has read, so a repeated acknowledgement cannot release them.

## Cost

If the producer never publishes again, those blocks stay until the consumer is deleted.

# A key was stuck on a block that peers refused beside another version

**Found by** the tester of signers and judges (a model).

## How it showed

A pending block was replaced by one that the judges rejected, or kept deferring. Or a cut-off primary had built on a bad block whose rival was confirmed. Every later publish stayed pending, with no note, and `replace` was refused.

## Cause

Peers objected only to blocks whose numbers they lacked, and to the first deferred version.

## Fix

An Objection names every deferred version, and in a second list the refused blocks whose numbers are held. A replacement in that list can be replaced again. An original cannot, since its rival may be confirmed, so later blocks ask for receipts without it.

## Test

`TestAReplacementThatIsNotTakenBesideItsOriginalCanBeReplaced` and `TestAKeyGoesOnAboveItsRejectedRival`.

## Other options, and wrong guesses

Putting them into the first list would have advised the primary to replace the standby's confirmed block.

## Cost

None.

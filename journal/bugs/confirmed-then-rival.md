# The repeat of a confirmed publish was told that it was not confirmed

**Found by** the tester of signers and judges (a model).

## How it showed

A standby's block was confirmed. A cut-off primary's failed block of that number arrived later, and from then on the repeat got `ErrRival`.

## Cause

A repeat waited for receipts anew, and failed on any known rival.

## Fix

A block that this run had confirmed, or that a caller has heard to be confirmed, is reported so, unless it has been replaced.

## Test

`TestTheRepeatOfAConfirmedPublishSucceedsThoughARivalHasComeSince`.

## Other options, and wrong guesses

That a later block is confirmed says nothing, since it confirms no contested predecessor. So a block that an earlier run had confirmed after its caller left still gets `ErrRival`.

## Cost

None.

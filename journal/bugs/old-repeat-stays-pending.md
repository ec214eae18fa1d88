# The repeat of an old confirmed block stayed pending

**Found by** the tester of the core (a model), as a lead.

## How it showed

A consumer kept the block on its producer after peers had pruned it. Its repeat got `pending` for good.

## Cause

A repeat always asked for new receipts.

## Fix

A block that is past the window, at or below the confirmed number, without a rival and not pending is confirmed at once. That [was too wide](old-pending-called-confirmed.md).

## Test

`TestTheRepeatOfAConfirmedBlockThatPeersHavePrunedSucceeds`.

## Other options, and wrong guesses

Answering every repeat from the confirmed number would be wrong for young blocks: a confirmation covers earlier ones only down to its replicas' bases.

## Cost

None.

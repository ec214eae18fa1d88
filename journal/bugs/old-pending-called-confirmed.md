# The repeat of an old pending block succeeded, though no other node had it

**Found by** a tester (a model).

## How it showed

Blocks were pending for over an hour, and the peers' bases came to lie above them: the peers were new, or had rejected the first and expired the others. Once a later block was confirmed, their repeats got 200.

## Cause

The fix of [an old repeat that stayed pending](old-repeat-stays-pending.md) took every old block up to the confirmed number for confirmed. A confirmation covers earlier blocks only down to the bases of its replicas.

## Fix

An old block is confirmed at once only if this run has had that very number confirmed, or `answers` says that a caller heard so. Any other needs receipts.

## Test

`TestALaterConfirmationDoesNotCoverOldBlocksBelowThePeersBases`, and for the other side `TestTheRepeatOfAnOldBlockThatACallerHeardConfirmedSucceedsAfterARestart`.

## Other options, and wrong guesses

The producer still prunes such blocks in the end. No peer will take them, and since the oldest go first, keeping them would keep all later ones.

## Cost

A block that was confirmed in an earlier run with no caller waiting, and that the peers have pruned, is answered `pending`.

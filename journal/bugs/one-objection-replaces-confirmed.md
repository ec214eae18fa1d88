# One early objection let a standby replace a confirmed block

**Found by** the tester of the fixes for standbys (a model).

## How it showed

One peer's application rejected a block that the others had confirmed. Its objection reached the standby 100 ms before their receipts, and `replace` went through.

## Cause

My fix of `standby-replace-says-wrong-seq.md` ended its wait for receipts at the first objection. A node that had just restarted had the same race before.

## Fix

A block of another node or run is not replaced until its receipts have been asked for during 1.6 s, whoever objects.

## Test

`TestOneEarlyObjectionDoesNotLetAConfirmedBlockBeReplaced`.

## Other options, and wrong guesses

Holders that are out of reach for longer, beside one peer that objects, still look like a block that was never confirmed.

## Cost

None.

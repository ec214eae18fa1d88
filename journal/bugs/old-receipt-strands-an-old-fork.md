# An old sentry's receipt made a replacement look stranded

**Found by** an independent tester (a model), by reading.

## How it showed

Behind a sentry of `92772d5`, a block past the window was replaced. The confirmed replacement got the note `block_stranded`.

## Cause

That release puts a receipt's base above the last fork. The producer discounted that only for forks inside the window.

## Fix

It does so for every fork. Heads still tell the true base.

## Test

`TestAnOldSentrysReceiptAboveAForkStrandsNothing`, now with both ages.

## Cost

None.

# A seventeenth replacement stopped a key's confirmations

**Found by** an independent tester (a model).

## How it showed

A deferred block with a child was replaced, and 16 more replacements followed. Every later publish stayed pending.

## Cause

A request names 16 stretches. The last took in all the rest, and so demanded the deferred version.

## Fix

Stretches go in parts, as replaced versions did. The special last stretch is deleted. Parts begin above the highest stretch of a confirmed block, so only the first publish of a run needs them all.

## Test

`TestManyReplacementsNeitherStopAKeyNorExcuseAPredecessor`.

## Cost

None up to 16 stretches. Beyond, one round of receipts for each 16, once a run.

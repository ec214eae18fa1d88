# An accepted block between two runs of rejected ones was never fetched

**Found by** an independent tester (a model).

## How it showed

A returning node was ready, and never got block 122, which had 120 rejected blocks on each side.

## Cause

Rejected numbers stay gaps, so each List asked for the same 48 at each end.

## Fix

While a history stops at a rejected block, a survey lists one more page of the gaps with each List. Its first round counts as service, so a start waits for it.

## Test

`TestAJoinerFindsAnAcceptedBlockBetweenRejectedOnes`. It had pinned the miss at 48, and now demands the block by the time the node is ready, also between runs of 240.

## Cost

One more List and up to 48 more verdicts a round, only while over 48 numbers are lacking above a rejected block.

## Other options, and what is left

Making `Gaps` step over rejected numbers would hide a peer's accepted version of such a number. Not built.

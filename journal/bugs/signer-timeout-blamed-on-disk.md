# A signer's timeout was blamed on the disk

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

A publish got 503 `unavailable`, and the command retried for 32 s. So did a `wait` of 292 years.

## Cause

The API took any context's error for that of its own context. The long wait overflowed.

## Fix

`endedBy` also asks the context, for publishes and votes. A wait is capped.

## Test

`TestASignersOwnTimeoutIsBlamedOnTheSigner` and `TestTheLongestWaitIsNoTimeout`, which failed before. The tester's case passes.

## Cost

None.

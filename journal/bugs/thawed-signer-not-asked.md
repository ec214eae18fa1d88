# A signer or judge that had been paused was not asked for a minute

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

After a pause of 100 s, publishes failed for 50 s more.

## Cause

A dial had no deadline and outlived its request, so every connection's place was held by one in the kernel's back-off.

## Fix

A dial ends after 2 s.

## Test

`TestADialToAFullListenQueueEndsByItself`, which failed before. The tester's case passes.

## Cost

None.

# A burst of TCP calls took all descriptors

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

3,000 idle calls took 512 to 1,015 of 1,024 descriptors, where a quarter is the limit.

## Cause

Evicted connections were closed in the background, while the listener went on accepting.

## Fix

`netutil.LimitListener` accepts the next only once a descriptor is free.

## Test

`TestABurstOfCallsTakesNoMoreDescriptorsThanTheLimits`, which failed before. The acceptance script peaks at 199.

## Cost

None.

## A test that hung

The test of this bug hung in some runs. A connection that was evicted before its goroutine began was closed under the socket's lock, and virtual time stands still while another goroutine waits for that.
No connection is closed under the lock any more.

# A sentry did not ask its other validators before a block was called lost

**Found by** reading the code (a model).

## How it showed

A validator lacked a block of its own, which only another validator of the same sentry held. It was told `lost_block`.

## Cause

The question to everybody went to contacts and recorders. Private peers are neither, and the routine poll asks one of them a second.

## Fix

`askAround` includes the private peers.

## Test

`TestASentryAsksAllItsValidatorsBeforeABlockIsCalledLost`.

## Cost

None.

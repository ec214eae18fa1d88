# A resumed push began again from its first stripe

**Found by** `TestABlockWhosePushWasInterruptedArrivesSoonAfterItsProducerIsBack`, after a change to the overlay had shifted its timing.

## How it showed

The block took 3.24 s where 3 s are allowed. One of 16 other seeds had been over the limit before that change too.

## Cause

Only two of the eight contacts that were polled offered stripes, and three are needed. At least three of the silent ones had restarted along with the producer.

## Fix

If one or two contacts offer the block or a part of it, eight more are asked. The first form left out offers of the whole block. After a further shift of timing, one such offer had a block pushed again that had spread 4 s before.

## Test

That test, which now takes 2.52 s. The slowest of 16 seeds takes 3.00 s as before, and is not traced.

## Cost

One more round trip in that case.

# Catch-up left three quarters of the link to any push, however slow

**Found by** the tester of late blocks (a model), in random schedules of the simulator.

## How it showed

In schedule 50379 at full size, a node that caught up over a lossy link took 15 s for a block.

## Cause

While a push arrived, catch-up cut its pace and its windows to a quarter, whatever the push used.

## Fix

Catch-up leaves the push at most twice the rate at which that arrives. The finder wrote this fix.

## Test

`TestCatchUpDoesNotYieldTheLinkToAPushThatHardlyMoves`.

## Other options, and wrong guesses

This alone does not bring 50379 under 10 s.

## Cost

None.

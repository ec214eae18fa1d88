# Open: at beta 1 a push missed some of 300 nodes

**Found by** the long tests of the push.

## How it showed

With no parity and no repair, 49 of 5,980 deliveries were missed, and `drop_upload_bound` was 50. The test passed at `d401f51`.

## Cause

Not traced. A later change to the overlay shifted the timing of many simulations, so the cause may be older.

## Fix

None was tried. The test switches off repair, which is meant for such blocks.

## Test

`TestWithNoParityAndNoRepairEveryNodeGetsEachStripeOnce/300` is expected to fail. Its limits and seed are unchanged.

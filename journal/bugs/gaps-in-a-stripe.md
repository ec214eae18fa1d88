# Nobody supplied the shreds that all askers lacked of a stripe

**Found by** the tester of late blocks (a model), in random schedules of the simulator.

## How it showed

In schedule 77300007 at full size, six nodes lacked 12 shreds each for 4 s, and the block was late.

## Cause

An Offer does not show the gaps in a stripe, so askers want them from a holder of the whole block. That holder was out of budget, and refused because the stripe had spread.

## Fix

A first copy also grants a request for under half of a stripe, within the same limit of three copies. The finder wrote this fix.

## Test

`TestADryHolderFillsTheGapsThatAllOthersHaveInTheirStripes`, and the schedule in `TestSchedulesThatWereOnceLate`.

## Cost

The finder measured the worst block's mean under a flood of fresh identities at 2.92 block sizes, up from 2.62, with all five fixes of that patch.

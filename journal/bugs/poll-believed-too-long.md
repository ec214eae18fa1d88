# The last holder of a block believed for 90 minutes that it had spread

**Found by** the tester of late blocks (a model), in random schedules of the simulator.

## How it showed

In schedule 121002706 at full size, a block arrived after 35 s from a holder with an idle uplink.

## Cause

A holder that is out of budget polls its contacts, and sends a first copy unless three have the block. That answer was never renewed, so after those three lost their disks the holder sent only its trickle.

## Fix

A block is polled again every 2 s while it is asked for. The rate of polls and the limit of three free copies stay. The finder wrote this fix.

## Test

`TestTheLastHolderServesABlockThatHadSpreadBeforeTheOthersLostIt`.

## Cost

A node under a flood of requests goes on polling, at up to eight blocks a second.

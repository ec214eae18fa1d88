# Requests to dead holders left a slow link idle

**Found by** the random schedules of the simulator.

## How it showed

In 77300033f most holders died while a node on 2 Mbit/s pulled a block. It got 120 shreds in the next 2 s, where the link carries 400, and the block was late.

## Cause

A node asks more holders at once when few are likely to answer. But each request took its full time from the pace, so it found a live holder only after seconds.

## Fix

A request takes from the pace by the odds that it is answered. Late schedules fell from 16 to 12 of 1,000 that have such a link, which is within their noise.

## Test

`TestRequestsToDeadHoldersDoNotUseUpASlowLinksPace`: 1.4 s in place of 2.9 s.

## Cost

If more holders answer than was expected, the link's queue overflows for a moment.

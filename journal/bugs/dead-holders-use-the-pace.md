# Requests to dead holders left a slow link idle

**Found by** the random schedules of the simulator.

## How it showed

In 77300033f most holders died while a node on 2 Mbit/s pulled a block. It got 120 shreds in the next 2 s, where the link carries 400, and the block was late.

## Cause

A node asks more holders at once when a block is stuck. But stray shreds of the push counted as progress, so it tried the dead holders two at a time, for half a second each. And where it did ask many, each request took its full time from the pace.

## Fix

Only shreds that come on request show that a block is not stuck. A request takes from the pace by the odds that it is answered.

## Test

`TestStrayPushedShredsDoNotVouchForHoldersThatHaveGoneSilent` and `TestRequestsToDeadHoldersDoNotUseUpASlowLinksPace`, which takes 1.4 s in place of 2.9 s.

## Other options, and wrong guesses

I mended the pace first, which by itself did nothing for that schedule.

## Cost

If more holders answer than was expected, the link's queue overflows for a moment.

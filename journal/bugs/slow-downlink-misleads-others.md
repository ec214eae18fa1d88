# A slow downlink held up the nodes that it served or relayed for

**Found by** the random schedules of the simulator.

## How it showed

In 82003204f a producer handed every stripe to a relay with a downlink of 2.4 Mbit/s, and had 70 shreds a second left for those who pulled. In 99300774f and 82003234f, a node with 100 Mbit/s fetched 130 shreds a second from a holder with such a downlink.

## Cause

Delegates were chosen by their uplinks alone. And requests wait in a holder's full downlink, which the asker took for a queue of its own making.

## Fix

A delegate gets no more of a block once that would stand in its downlink for half a second. A delay does not cut a window below what both links carry in 40 ms.

## Test

`TestADelegateIsHandedNoMoreThanItsDownlinkTakes` and `TestAQueueBeforeTheHolderDoesNotShrinkTheWindow`.

## Other options, and wrong guesses

82003234f is still late: requests to that holder are lost too, and each loss cuts the window.

## Cost

Where the only delegates are far slower than the sender, more of a block is pulled. Six askers of one slow holder take about 7% longer.

# The downlink's rate became NaN, and the node pulled nothing

**Found by** a random schedule, 270120359f, which a developer (a model) traced by the pull's pace. `977975b4` has it too.

## How it showed

A node woke on a link that had fallen to 2 Mbit/s. It then sent no Pull for 28 s, though it lacked five blocks. Its pushes were paced by a claim that was no number either.

## Cause

The gauge divides what an overrun delivered by its span. Datagrams that are read together have one time, so the span can be zero, and the rate infinite.
The next datagram of that instant made the debt `Inf * 0`. That NaN outlived the limit, and came back with each later one.

Real nodes read in batches, so any burst of loss on a busy one could do this. It may explain some of the late deliveries in real runs that were never traced, but none was shown to have it.

## Fix

An overrun without a span is not measured yet.

## Test

`TestNoLossMakesTheAllowedRateAnythingButPositive` feeds the gauge random losses, many at one instant. It failed without the fix.

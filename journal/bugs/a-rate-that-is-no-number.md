# The downlink's rate became NaN, and the node pulled nothing

**Found by** a random schedule, 270120359f, which a developer (a model) traced by the pull's pace. `977975b4` has it too.

## How it showed

A node woke on a link that had fallen to 2 Mbit/s. It then sent no Pull for 28 s, though it lacked five blocks. Its pushes were paced by a claim that was no number either.

## Causes

The gauge's debt became NaN. That outlives a limit, and comes back with each later one.

1. A datagram's time is the clock less its wait. After a suspension, in which the clock stood still, that can be below zero. A gauge without a limit then seemed to have one, and grew it by 0/0.
2. Datagrams that are read together have one time. An overrun's span could so be zero, its rate infinite, and the next debt `Inf * 0`.

I guessed the second from the code, showed it with the test, and took it for the seed's cause. The seed still failed, by the first.
Real nodes read in batches, so the second may explain late deliveries in real runs that were never traced. None was shown to have it.

## Fix

A gauge without a limit has none at any time, and an overrun without a span is not measured yet.

## Test

`TestNoLossMakesTheAllowedRateAnythingButPositive` feeds the gauge random losses, many at one instant or before zero. It fails without either fix.

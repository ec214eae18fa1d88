# A loud voter loses votes when its uplink falls to a twentieth (lessened, still open)

**Found by** a review of the journal (a model), as lost-12.

## How it showed

A voter that casts 7 Mbit/s has its uplink fall from 10 to 0.5 Mbit/s. In 14 of 64 simulated runs over 0.1% of the (vote, node) pairs were lost, in the worst 3%. They are counted.

## Cause

A voter cannot see a fall in less than a round trip. In a traced run it then owed 267 KB, and the fallen link carries about 250 KB within the window. The credit allowed 64 KB on top of a round trip and 100 ms, though that allowance is needed only to start a burst.

## Fix

The allowance and the 100 ms no longer add up: the greater counts. On the same seeds 6 runs lose over 0.1%, the worst 2%, and the lost pairs fell from 5,391 to 2,308.

## Test

`TestAVoterAtSpeedMayOweARoundTripAndItsMarginAndNoMore`. `TestAFallToATwentiethLosesNothing` is still expected to fail. Its four seeds passed after the change, so it now has seeds that still lose votes. One of the four, 9002, fails again after later changes. `TestMostFallsToATwentiethLoseNothing` keeps the other three.

## Other options, and wrong guesses

Sending no trains during the fall left 4 bad runs of 64, and would keep the estimate from following it. A margin of 70 ms left 6. What remains is about one round trip of votes, so only a cap on the rate of every sound link could remove it.

## Cost

A burst on a fast link speeds up by at most 64 KB less in each round trip.

# A node tripped its provider's guard against floods again and again

**Found by** an independent tester (a model), on real nodes.

## How it showed

The guard dropped everything for 5 s once 4,000 packets a second came, after a burst of 1,000. The node got 1 to 4 of 20 blocks.

## Cause

Trains are too short to trip it, and the gauge took each silence for an outage. So the next push, or the pull of the backlog, came as fast as the last.

## Fix

A silence that begins amid a burst limits the downlink (`bandwidth/guard.go`). Peers are told at once, and the pull keeps strictly to that rate.

## Test

`TestAGuardAgainstFloodsBreaksNoPromise` failed without the fix.

## What each step gained

| | result |
| --- | --- |
| the limit alone | 0 of 4 real runs held. The pull brought 60 Mbit/s under a limit of 23: it followed arrivals, and asked ten times over of peers that had been silent. |
| and a strict pull | 5 of 5 real runs held, but only 9 of 15 simulated ones. The next push came before peers had been told. |
| and peers are told at once | 27 of 30 simulated runs held, and 4 of 5 real ones. |
| and that waits for no ping's retry | 43 of 45 simulated runs held. The other two had every block in time, and lost 1.6 and 4.3% of the votes. In both, the start's trains had tripped the guard, and the next trip showed no gap. |
| and unanswered sends show the bar, in place of a gap in the counters | 44 of 45 held. The other lost 1.3% of the votes. An idle, lossy network had also shown such gaps. |

## What is left

On the final code, with busy cores, the tester's case held in 2 runs of 3. In the other, all blocks came, but two took up to 14.9 s. That run is not traced.

The node learns the guard's size only by tripping it, two or three times, and again after five minutes. Two trips in a row lose votes, and so does one long one. `TestAGuardThatBarsForLongerThanTheWindowLosesNoVotes` is expected to fail for that.

## Cost

An ordinary outage of 2 to 10 s that begins amid a block is followed by a few seconds at about two blocks a second.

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

## One trip

With those steps the tester's case held in only 2 runs of 3. The first limit grew with use, in case the silence had been an outage. So the node tripped a real guard a second time, sometimes while it still fetched what it had missed.
We take that for the cause, though the failing run was not traced.

Now [the bursts that have passed](outages-throttle-a-sound-downlink.md) tell an outage from a guard, and no such limit grows with use. The case held five times running on two busy cores, with every vote. The slowest block of a run took 3.0 to 8.7 s.

## What is left

A bar of over about 8 s loses votes, which readers get as `missed`. No fix kept the other promises, until [old votes were fetched](../votes-sought.md):

- Until it is first tripped, a guarded link behaves just like a free one. For any pace that brings a block in time there is a guard that it trips.
- A vote from the start of a bar of 9.5 s is 9.5 s old when the first packet comes. A running node that has CPU to spare promises to take none that is over 8 s old.

Such a node is not connected meanwhile, as in any partition. `down_mbit` below the guard's rate avoids the bar.

## Cost

An ordinary outage of 2 to 10 s that begins amid a block is followed by 6 s at a lower rate.

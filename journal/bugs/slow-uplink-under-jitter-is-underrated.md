# A slow uplink with jitter was underrated

**Found by** a tester (a model), on real processes.

## How it showed

With 0 to 60 ms of jitter, a producer's 10 Mbit/s read as 7.2 to 7.9, and did not rise again. At half load its blocks took 13 to 19 s, against 2.1 s without jitter.
That happened in 9 runs of 9 at `0f7feb3c`, and in 6 of 9 at `079d1b1d`. At 4 Mbit/s with 30 ms it was 4 of 5 and 0 of 5.

## Cause

The estimate is a train's lower bound. Jitter spreads the last datagrams thinly over as long as it lasts, and a train takes only 100 ms.
[The fix for reordering](reordering-collapses-the-link.md) waits for those stragglers, so all of that time counted as the link's.

## Fix

The lower bound of a reordered train is also taken without the stragglers: the datagrams of the last stretch that is as long as the train's disorder, and at most a third.
That is done only if the train has outlasted the jitter, so that its upper bound is at most half of its pace. Otherwise its report has no upper bound. A train that comes in order is judged as before.

## Attempts

The median estimate as a share of the link, after 8 s in virtual time. In brackets are the seeds of 200 that overrate it by over 30%.

| | 10 Mbit/s, 60 ms | 4, 30 ms | 2, 200 ms | 100, 30 ms |
| --- | --- | --- | --- | --- |
| before | 0.74 (0) | 0.81 (0) | 0.80 (0) | 0.53 (0) |
| no stragglers in any train's lower bound | 0.92 (32) | 0.90 (0) | 0.91 (25) | 0.86 (0) |
| and a train counts as hidden by its old bound | 0.92 (21) | 0.90 (0) | 0.91 (0) | 0.46 (0) |
| the second row, and the sender passes over a short train that fits both a suspected fall and the estimate | 0.93 (0) | 0.90 (0) | 0.91 (0) | 0.86 (0) |
| the fix | 0.91 (0) | 0.90 (0) | 0.91 (0) | 0.53 (0) |

In the second row the train after a suspected fall is a little longer. Its loose upper bound was then reported, and outvoted the fall.

The fourth row was the best, and was the fix at first (`1c4bf74a`). But a report does not say whether its train was reordered, so that rule also met trains that came in order.
It did so twice among 300 simulated nodes, and `TestWithNoParityAndNoRepairEveryNodeGetsEachStripeOnce` then failed: 31 deliveries were missing, with repair turned off. We did not trace that, and took the rule out.

The tester's own patch cut the train at its end marker, which comes at a random time. It left 2 real runs of 8 late, and overrated some links in virtual time. The best lower bound of all cuts read up to 1.23 of the link.

## Test

`TestStragglersDoNotMakeASlowUplinkReadAsSlower` failed before. The tester's case held in 3 runs of 3 at 10 Mbit/s, which read as 8.6 to 9.4, and in 2 of 2 at 4 Mbit/s. The slowest block took about 3 s. Without the fix all 4 runs were late.
The case of the fix for reordering still holds.

## What is left

An uplink above the first guess of 20 Mbit/s is found by trains that do not outlast the jitter. With 30 ms, 30 Mbit/s still read as 21, and 100 as 53. `TestAnUplinkAboveTheFirstGuessIsFoundThoughItReorders` is expected to fail.
The fourth row cures that, and needs a flag in the report to keep it from other trains.

The far end judges an uplink's trains, so peers of earlier releases still underrate it.

## Cost

With 100 ms of jitter, 10 Mbit/s stays at the first guess in 60 seeds of 200, where it did in 51. In the others it reads as 0.91 of the link, and not 0.64.

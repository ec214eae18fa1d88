# A slow uplink with jitter was underrated

**Found by** a tester (a model), on real processes.

## How it showed

With 0 to 60 ms of jitter, a producer's 10 Mbit/s read as 7.2 to 7.9, and did not rise again. At half load its blocks took 13 to 19 s, against 2.1 s without jitter.
That happened in 9 runs of 9 at `0f7feb3c`, and in 6 of 9 at `079d1b1d`. At 4 Mbit/s with 30 ms it was 4 of 5 and 0 of 5.

## Cause

The estimate is a train's lower bound. Jitter spreads the last datagrams thinly over as long as it lasts, and a train takes only 100 ms.
[The fix for reordering](reordering-collapses-the-link.md) waits for those stragglers, so all of that time counted as the link's.

## Fix

- The lower bound is also taken without the stragglers: the datagrams of the last stretch that is as long as the train's disorder, and at most a third.
- That made the train after a suspected fall a little longer. Its loose upper bound was then reported, and outvoted the fall. So such a train is now passed over whenever its bounds fit both the suspected rate and the estimate, and not only when it has none.

## Attempts

The median estimate as a share of the link, after 8 s in virtual time. In brackets are the seeds of 200 that overrate it by over 30%.

| | 10 Mbit/s, 60 ms | 4, 30 ms | 2, 200 ms | 100, 30 ms |
| --- | --- | --- | --- | --- |
| before | 0.74 (0) | 0.81 (0) | 0.80 (0) | 0.53 (0) |
| the first part alone | 0.92 (32) | 0.90 (0) | 0.91 (25) | 0.86 (0) |
| and a train counts as hidden by its old bound | 0.92 (21) | 0.90 (0) | 0.91 (0) | 0.46 (0) |
| both parts, but 1.12 times the suspected rate refutes a fall | 0.93 (0) | 0.90 (0) | 0.92 (9) | 0.86 (0) |
| both parts | 0.93 (0) | 0.90 (0) | 0.91 (0) | 0.86 (0) |

The tester's own patch cut the train at its end marker, which comes at a random time. It left 2 real runs of 8 late, and overrated some links in the rig too.
The best lower bound of all cuts read up to 1.23 of the link. Passing over every train that does not bear out the estimate gave the same table as the fix, but would drop honest answers to a lie.

## Test

`TestStragglersDoNotMakeASlowUplinkReadAsSlower` fails without either part. The tester's case held in 5 runs of 5 at 10 Mbit/s, which read as 9.0 to 10.7, and in 2 of 2 at 4 Mbit/s. The slowest block took under 4 s. Without the fix all 4 runs were late.
The case of the fix for reordering still holds.

## Cost

With 100 ms of jitter, 10 Mbit/s stays at the first guess of 20 in 60 seeds of 200, where it did in 51. In the others it reads as 0.91 of the link, and not 0.64.
The far end judges an uplink's trains, so peers of earlier releases still underrate it.

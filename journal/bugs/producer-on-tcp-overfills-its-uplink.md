# A producer on TCP overfills its uplink

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

One copy of its blocks took 70% of 50 Mbit/s. It sent 1.7 to 4 copies, where 1.3 do on UDP. Blocks took up to 18 s, and 12 to 17 of 20 were published.

## Cause

The estimate of the uplink swings between the true rate and twice that. It rises whenever the delay is short and half of the rate was used, and a standing queue does not lower it.
Some connections then lag while others carry spare stripes, and receivers pull what is still on its way. With `up_mbit` set, all 20 come within 3.6 s.

## Attempts

Each is one run of the acceptance script, on a crowded machine, and builds on the first. `tcp-series-variants` in the alternatives has the code of the lettered ones, behind environment variables.

| change | published | slowest | copies |
| --- | --- | --- | --- |
| [Data waits for room in its connection](two-sentries-choke-a-validator-on-tcp.md), which is in the product | 15 | 16.9 s | 2.1 |
| A standing delay cuts the rate too | 15 | 16.7 s | 2.1 |
| The wait for room is added to a probe's delay (four variants). It is stale by then, so cuts go on after the link has drained. | 4 to 15 | never | 1.4 to 1.5 |
| S: spare stripes wait while any push is held | 16 | 17.0 s | 2.1 |
| S, and B: after a cut, a rise needs 90% of the rate in use and a flat delay under 25 ms | 17 | 10.4 s | 1.8 |
| B, and A: held pushes with a delay of 50 ms cut the rate | 19 | 8.5 s | 1.6 |
| A, B and S | 19 | 7.8 s | 1.6 |
| A, B and D: steps of 8% | 19 | 8.8 s | 1.6 |
| A, B and C: no rise while pushes are held | 20 | 8.9 s | 1.5 |
| A, B, C and D | 20 | 7.4 s | 1.5 |

The last five pass the script, narrowly. None is in the product, since their thresholds were tried on one link with no delay, jitter or loss, where a rate that cannot rise would not show.
A, B and C together are the place to go on from.

## Test

`TestAProducerOnTCPKeepsWithinItsUplink`, which is expected to fail. It runs in the simulator, whose TCP must first report a connection's room.

## It got worse at half of the link

A tester (a model) found that holding pushes for a full connection makes this begin earlier. At 25 Mbit/s and 4.5 MB every 3 s, repairs rose from under 0.1 copies to 0.16 to 0.37. The median block took 4.3 to 5.2 s in 3 of 8 runs, against 2.0 to 2.6 s on `dfdd41a6`. None was late, and with `up_mbit` it took 1.8 s.
By reading, held stripes leave the queues, so spare ones take the overrated link. The holding stays: it is better at 4 and 6 Mbit/s, behind two sentries, with a paused peer and for a hub.

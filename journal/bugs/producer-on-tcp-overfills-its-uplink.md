# A producer on TCP overfilled its uplink

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

One copy of its blocks took 70% of 50 Mbit/s. It sent 1.7 to 4 copies, where 1.3 do on UDP. Blocks took up to 18 s, and 12 to 17 of 20 were published.

## Cause

The estimate of the uplink swings between the true rate and twice that. It rises whenever the delay is short and half of the rate was used, and a standing queue does not lower it.
Some connections then lag while others carry spare stripes, and receivers pull what is still on its way. With `up_mbit` set, all 20 come within 3.6 s.

The delay was taken against `Peer.RTT`, which moves a 64th of the way to each sample. A push brings hundreds of samples a second, so a standing queue soon read as no delay. That was found last, and is why the attempts below failed.

## Fix

The estimate [follows the rate of delivery](../tcp-delivery-rate.md), and each connection keeps its own least round trip. The acceptance script publishes all 20 blocks, with 1.3 copies of each.

## Cost

A probe and its answer for each stripe that a node on TCP sends, which is 0.3% of the bytes each way. `dfdd41a6` answers them as before. A link that recovers from a fall is found after about 5 s of sending, where it took 2.

## Earlier attempts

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

`TestAProducerOnTCPKeepsWithinItsUplink`, which failed before, as did a case of `TestANodeOnTCPKeepsUpWithNoRatesConfigured`. `TestTCPUplink_FollowsTheLink` has a fall, a recovery and a longer route.

## It got worse at half of the link

A tester (a model) found that holding pushes for a full connection makes this begin earlier. At 25 Mbit/s and 4.5 MB every 3 s, repairs rose from under 0.1 copies to 0.16 to 0.37. The median block took 4.3 to 5.2 s in 3 of 8 runs, against 2.0 to 2.6 s on `dfdd41a6`. None was late, and with `up_mbit` it took 1.8 s.
By reading, held stripes leave the queues, so spare ones take the overrated link. The holding stays: it is better at 4 and 6 Mbit/s, behind two sentries, with a paused peer and for a hub.

### A second look did not find the regression

The same acceptance script on real nodes, for 45 to 72 s, up to 16 networks at once on three cores. The variants ran beside each other.

| build | runs | median block, s | repair, in copies |
| --- | --- | --- | --- |
| `dfdd41a6` | 1 | 4.2 | 0.18 |
| the product | 13 | 2.1 to 2.6 | 0.01 to 0.17 |
| with no holding | 6 | 2.0 to 2.4, and once each 3.3 and 10.4 | 0 to 0.57 |
| S | 4 | 2.0 to 2.3 | 0.02 to 0.08 |
| S, and held pushes count in the backlog | 4 | 2.1 | 0 to 0.07 |
| Spare stripes for TCP wait while two connections are full ([patch](../alternatives/spare-waits-for-full-connections.patch)) | 6 | 2.1 to 2.6 | 0.02 to 0.09 |
| The same while one is | 6 | 2.1 to 2.5 | 0.02 to 0.16 |
| A standing delay cuts the rate if data waited for several connections ([patch](../alternatives/waiting-for-room-cuts-the-rate.patch)) | 1 | 2.4 | 0.14 |

So the slow runs come with and without the holding. With 5.6 MB, the product, no holding and S in both forms all took 4.4 to 6.0 s.
None was kept. S gains little, and lets one paused peer hold up the spare stripes that would replace its own.

A trace shows why the rate stays at 1.4 times the link. Each probe crosses another connection, and their delays differ so much that one series' slope is between -1 and 1 on a link that is always full.
A rule on one series cannot be both quick and right. The bytes that all connections have taken over a second or so would be a better measure.

# One gauge for the uplink, the downlink and each flow

Figures are simulated, for seeds 1 to 3, unless they say real. `policed-producer` and `token-bucket` ran with 40 nodes, the latter for 60 s, and the other
two policed scenarios with 80. Real runs shared a busy machine.

## The problem

The [ceiling](congestion-control.md) judged rounds of 100 ms, with one set of rules for the uplink and another for flows. It knew no burst and no downlink.
A real producer whose flows were capped took 1.5 to 2.0 s and sent 2.8 to 3.0 copies. `token-bucket` had a p95 of 1.08, 2.03 and 1.17 s.

**Roofline.** A lean push is about 1,490 packets. A policer of 2,000 a second with a burst of 100 passes them in 0.70 s. Nine flows of 200 need 0.83 s,
or 0.58 s on their bursts. Votes and control take a further tenth.

## The choice

At each loss a policer is empty, or a queue is full. So what is delivered between losses is the rate, whatever the burst, and what passed before the first is the burst.
Each turn carries the time since the turn before it. Reports can then come late, out of order or never, and the rate is still the sum of the delivered bytes
over the sum of those times. That needs no rounds and no clocks of peers. Arriving datagrams and their gaps fit the same sum.

| | before | after |
| --- | --- | --- |
| real, policed producer: median, s; copies | 0.9 to 1.5; 1.9 to 3.8 | 0.85 to 0.94; 1.8 to 1.9 |
| real, capped flows | 1.5 to 2.0; 2.8 to 3.0 | 0.99 to 1.03; 1.7 |
| `flow-caps`, median, s | 1.78, 1.62, 1.84 | 0.96, 1.02, 1.00 |
| `policed-producer`, p95, s | 1.44, 1.12, 0.91 | 0.96, 0.94, 0.92 |
| `token-bucket`, p95, s | 1.08, 2.03, 1.17 | 1.48, 0.35, 0.35 |
| `policed-receivers`, p95, s; upload (seeds 1, 2) | 1.07, 1.03; 2.01, 1.86 | 1.13, 1.05; 1.70, 1.73 |
| `collapse`, 200 nodes, p95, s | 0.72, 0.82 | 0.70, 0.76 |
| `false-reports`, 200 nodes: cuts of an uplink | 24, 76 | 0, 6 |
| `shared-links`, 400 nodes, p95, s; upload | 0.81, 0.94; 1.40, 1.38 | 0.81, 0.85; 1.38, 1.40 |
| the same with a queue of 100 ms | 0.98, 1.07; 2.14, 2.08 | 1.25, 1.19; 1.60, 1.75 |

The last row is a trade: nodes keep the share that they got while the link was fullest.

## What each step gave

Each row includes those above it.

| | `flow-caps` median, s | real median, s; copies | `token-bucket` p95, s |
| --- | --- | --- | --- |
| the gauge, whose limit grows with the bytes sent | 2.01, 2.85, 2.17 | | 1.33, 2.38, 1.78 |
| it grows only by bytes reported whole; a flow is cut only if the link cannot be to blame | 1.40, 2.26, 1.68 | | 0.35, 1.41, 2.26 |
| a limit's time adds up over cuts; flows found alike limit all | 1.56, 1.64, 1.58 | 1.57 to 1.60; 1.9 | 0.36, 0.39, 0.33 |
| **stripes go to the flow that is free soonest, and spare ones wait apart** | 0.98, 1.00, 1.01 | 0.92 to 1.06; 1.7 to 1.8 | |

For a long time we took the capped flows for a problem of estimating. A count of packets by flow and quarter second showed four of nine flows nearly idle, with their rates known well.
The dealing was at fault: it weighs scores, and the likely cause of the low ones is that delegates are blamed for what the producer's own flow drops.

## What failed

| tried | result |
| --- | --- |
| Growth by the clock, as in CUBIC | A verdict takes up to 1 s, because a lost tail shows only with the next datagram to that peer. Meanwhile 20 Mbit/s became 230. |
| The burst from the last 100 ms of sending | It counted lost bytes: 2,100 KB for a bucket of 125. |
| Counting all earlier trains into the next turn | A burst of 2,790 KB for the same bucket. |
| Taking one futile cut for random loss | A packet policer delivers fewer bytes when packets are small. Its limit was lifted, and the p95 went from 0.93 to 1.60 s. |
| Growth on turns that lost one datagram, during an overrun too | 17 to 22% loss on a busy policer. |
| Raising the uplink to the median flow times their number, and leaving the flows alone | Real: 1.23 and 1.50 s, but the limit ran away and 2.9 copies left. |
| A train after every first cut of the downlink | `surge` had a p95 of 3.44 s against 3.00. |
| `crowded` for only 300 ms after a cut | 811 cuts of flows against 136 in `policed-receivers`. |
| Three witnesses for the downlink | The first three senders after a pause were a majority. |
| The best of several like cuts of the downlink | No gain. |

## Why trains stay

Reports were to replace them. But a node of `92772d5` learns its link only from trains that its peers time and send, so that half must stay.
And delegates are weighed by their uplinks: a node that is handed nothing has no data to learn from, so it would have to send filler, which is a train.
Probes stay since nobody reports a burst of which nothing came, and older peers report nothing.

## The pull gives up its own estimate, and the votes do not

`fetch` had a [rate of its own](pull-queue.md), which replaced the link's while requests filled it. With that simply deleted, 4 of 100 full-size fault schedules had blocks 25 to 47 s late.
We blamed the downlink's many witnesses, but one witness changed nothing. The links had *recovered*, and only the pull's overshoot had ever shown that.
Now a downlink that stays full draws a train, as an uplink does, and none of the 100 fails.
The deletion has [other costs](return-to-a-full-link.md#what-the-pulls-limit-was-worth).

Letting the uplink's limit declare the votes' congestion, in place of their missing acks, lost votes in 2 of 32 falls to a twentieth, against none.
So `votes/goodput.go` stays, as a brake below the link's rate.

## A shaper on each flow

Ten real nodes, with an `htb` class of 2 Mbit/s and a queue of 30 packets for each of the producer's peers. Every train measured 2 Mbit/s, the producer kept to that, nothing was lost, and the chain stalled.
No loss can show this. Two trains at once would show only twice the rate. A fan of probes to all contacts shows their sum, and needs nothing new of peers.

| | runs with a median under 1.5 s |
| --- | --- |
| the gauge alone (16 nodes) | 0 of 1 |
| a fan after a train | 2 of 10. The rate was right, but the votes' brake had latched, and held blocks to 2 Mbit/s for as long as the node cast. |
| the brake yields to a limit that is far above it | 3 of 4. The fourth stayed at 5 Mbit/s, probably with no train left to follow. |
| **and a full uplink draws a fan too** | 5 of 5: 0.98 to 1.31 s, with 1.6 to 1.8 copies |

## Not solved

- A limit grows while a deep bucket absorbs it, so such a bucket is found again about twice a minute, at the cost of a block.
- Real nodes behind `tbf` at 250 Mbit/s, with a queue of 20 ms, lose under a tenth in all. Their limits are right when cut (240 to 280) but last only seconds, and the peak often stays at 1,310.
- Delay sets no limit. A deep queue is left to the trains.
- Capped flows are recognised only once a third of them have been cut. On one seed of eight, `flow-caps` needed three blocks of 3 to 4 s for that.
- Estimating and pacing take 2,691 lines, against 2,833 with the ceiling and 1,766 at `92772d5`.

# A ceiling from what peers report

The rounds and the ceiling of this page were later replaced: see [link-gauge.md](link-gauge.md).

## The problem

Only [trains](bandwidth-estimator.md) moved the estimate of a link. A policer lets the timed part of a train pass on its burst allowance, so a producer
policed to 20 Mbit/s took its link for 1,080, and real blocks needed over 10 s. After a fall the estimate stayed for up to 10 s.

**Roofline.** 1.2 copies of a 1.5 MB block take 0.75 s at 20 Mbit/s, and the far members are a further 0.1 s away.

## The choice

Each peer tells which counters came and when, on a datagram that goes back anyway. The sender groups what left into rounds of 100 ms. It drops the worst
third of a round's peers for the *verdict*, and uses all of them for the *rate*.

Figures are simulated, seed 1, unless they say otherwise.

| tried | result |
| --- | --- |
| The rate from the same two thirds as the verdict | Loss comes in whole stripes, so the better two thirds overrate the link: 22 to 35 Mbit/s for 20. With all peers, 19 to 21. |
| The rate from one round, by the delay of one datagram | One sample gave 0.2 Mbit/s for 8, kept for two minutes, and blocks never came. Six rounds are now pooled. |
| Raising on the first reports of a round | They are of the datagrams that passed on the burst allowance. The ceiling reached 88 Mbit/s for 20. |
| Learning the usual loss from every round | It learnt the controller's own overshoot, 15 to 19%, and then allowed it. |
| Learning it faster downwards than upwards | At 25% random loss a busy 30 Mbit/s link spiralled down to 3.8. |

## Shared links: a slower pace does harm

`shared-links`, 200 nodes, 18 s, p95 of three seeds. The link limits packets, and a slower pace joins fewer stripes into one. Reports came 2 s late,
through two full queues, so the cut met the *next* block.

| | p95, s | sends a second |
| --- | --- | --- |
| no controller | 1.32, 1.33, 1.08 | 142 to 156 |
| every loss and growing queue cuts, for a second from the report | 2.92, 2.36, 2.23 | 245 to 301 |
| only loss does | 2.26, 2.25, 1.95 | 228 to 266 |
| a cut lasts from the round, not from the report | 1.44, 1.45, 1.27 | 160 to 167 |
| and no report goes alone | 1.09, 1.38, 1.17 | 140 to 155 |
| **and one a second may; a deep queue cuts only a round at full pace** | 1.39, 1.46, 1.20 | 152 to 154 |

With no lone reports `collapse` took 0.91 s against 0.84, `policed-relays` uploaded 1.83 against 1.69, and a sender whose tails were lost heard nothing at all.
So they stayed. The cure for a shared link is fewer copies, for which the push is told the queue's delay.

## Caps on each flow

The real case is ten nodes, whose producer may send each 200 packets a second. The floor is about 0.8 s. One run each, on a busy machine.

| | real median, s | real copies | simulated `flow-caps` median, s |
| --- | --- | --- | --- |
| no controller | 3.5 to 6.3 | 9 | 2.91 |
| the uplink's ceiling alone | | | 3.36 |
| a ceiling for each flow too, and 0.5 s may wait for it | 1.55 | 1.8 | 1.79, 1.81 |
| peers with a ceiling are no witnesses | 1.69 | 3.0 | 2.17 to 2.72 |
| and 2 s may wait | | | 1.51 to 1.67 |
| in place of that rule, a round that went to fewer peers does not cut | 1.32 | 2.6 | 1.51 to 1.64 |
| **and a flow must lose three times as much as the others** | 1.59, 1.79 | 2.9, 2.8 | 1.63 to 1.82 |
| and a flow may make up for 200 ms of idling | 1.56 | 2.9 | 1.94 to 2.18 |
| or its ceiling always rises slowly at first | 1.94 | 2.9 | 1.63 to 1.99 |

The end of a block goes to three or four peers, which then cut the whole uplink to their sum: 10 Mbit/s for 18. With 0.5 s, stripes were rerouted from one full flow to the next.
The chosen row is slower, and was kept for safety: without it, a third of the peers that hid their loss had the honest flows limited, took over the rounds, and 76% was lost.
Limiting flows after two rounds on any node took `policed-receivers` from a p95 of 1.09 s to 1.37, since every sender kept its small share of one overflow.
Keeping such a lone flow's ceiling for up to a minute made blocks 11 s late in two fault schedules. Leaving answers to pulls unlimited took `flow-caps` to 2.7 and 3.2 s.

**Spare stripes.** A producer policed to 20 Mbit/s sent 3.3 copies, real, since it had time for them. Stopping at 1.75 made that 1.9, with the same median of 0.9 s.
Later builds sent 2.9 and 3.0, and 2.2 without the rule for a futile cut. In that last run, most was lost while the first bold steps overshot.
It also lets a token bucket fill again: `token-bucket` went from a median of 1.9 s to 0.4 on that build, though not on every later one.

**Not found.** Four real nodes behind token buckets of 250 Mbit/s each way, all at full load on four busy cores, still took the uplink for 1,310 Mbit/s.
The likely cause is that every receiver was crowded, and so reported no loss. The sender's own count of dropped sends would show it, and is not used yet.

**Liars.** With three nodes in ten reporting loss and delay (`false-reports`, 200 nodes), the p95 is 0.421 s against 0.419, and the upload 1.52 against 1.31.
They did make a majority of 37 small rounds.

**A restart.** A node that begins with its last run's rates confirmed its first block after 0.29 and 0.35 s, real, where it had taken 1.8 to 3.5 s.

**Not built.** A burst allowance in the pace, which `token-bucket` needs for its tail. The same verdict at the receiver, which `policed-receivers` needs.

## The votes keep their own control

The plan was to delete `votes/goodput.go`. After a fall from 10 to 0.5 Mbit/s the modem holds a second of data, and only three stripes a second arrive.
A majority of reports therefore takes 1.0 to 1.4 s. The votes notice in 0.4 s, by the acks that do *not* come, and their window has no second to spare.

A loud voter that also produces blocks, on 200 fresh seeds:

| | runs that lose votes | pairs lost |
| --- | --- | --- |
| before | 6 | 23 |
| a ceiling that may fall to 0.25 Mbit/s | 18 | 5,231 |
| at least 1 Mbit/s, and eight arrivals of doubt | 11 | 158 |
| and votes 1.5 or 2.5 times as fast under a ceiling | 10, 11 | 201, 327 |
| **and a second less is owed while a block is leaving** | 2 | 6 |

The second row measured a 0.5 Mbit/s link on a dozen datagrams, took it for 0.25, and left it half idle. Too high a rate only loses what would not have fitted,
so the measure now errs upwards. We first blamed the votes' use of the lower rate, and then the asks: neither changed the loss.
A voter with far carriers lost its last ten votes on one seed, so a round trip is taken off what may be owed too.

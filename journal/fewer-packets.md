# Fewer packets for blocks and upkeep

**Problem.** On small shared machines a packet between two of them costs about 0.14 ms of CPU outside the nodes, and a wake-up
35 to 75 µs. That, and not bytes, filled them. A count by message type (`cost.sends_by_type`) showed that two thirds of the sends that
were not about votes carried no block either. All figures here are simulated, in sends for a node and second.

| `larkspur`, 2,000 nodes, seed 1 | before | after | by |
| --- | --- | --- | --- |
| stripes | 30 | 20.0 | sending those for one peer together |
| pings, pongs and keepalives | 26 | 6.2 | long rests, and passing on who fell silent |
| Have | 16 | 1.5 | telling five peers |
| probes and their acks | 6 | 0.8 | one or two a block |
| Done; heads | 6; 4 | 6.5; 4.0 | unchanged |
| acks, audits, discovery | 8 | 5.6 | unchanged |
| **all, votes included** | **138** | **61** | |
| p95; upload | 0.401 s; 1.40 | 0.404 s; 1.40 | |

The totals are from like runs. The rows of "before" are scaled from a shorter run, whose joining weighs more.
At 400 nodes the steps took all but votes from 65.5 to 59.9 (pings), 44.1 (Have 11.5, probes 4.6) and 35.0 (stripes).

## Stripes

A fast relay sends each member five or so stripes of a block, and had made a send for each. 400 nodes, no votes:

| option | stripes | all but votes | p95, s | verdict |
| --- | --- | --- | --- | --- |
| One send a stripe | 25.0 | 44.5 | 0.415 | |
| **A stripe takes along those that wait for the same peer** | 15.9 | 35.0 | 0.418 | Chosen. Nothing waits on purpose, and the format stays. |
| and the last hop leaves only every 20 ms | 14.2 | 33.4 | 0.436 | Too slow for its gain. |
| and early stripes leave only every 40 ms | 14.8 | 34.3 | 0.446 | The same. |
| and pairs of stripes take one path, held for 3 ms | 14.0 | 31.9 | 0.422 | Threes: 12.6, 30.6 and 0.427. They stake more on one delegate, as the next does. |
| Stripes of 32 shreds: [the patch](alternatives/stripes-of-32.patch) | 12.9 | 29.9 | 0.419 | Best here, and it saves Dones and audits too. But see below. |

With stripes of 32, `hostile-third` took 1.03, 0.92, 0.93 and 0.83 s against 0.89, 0.88, 0.84 and 0.79, and `home-only` 0.82 against 0.74.
A lost stripe is twice as large, and a slow relay holds it twice as long. It would also need a new header version.

Joined stripes first hid an uplink's fall. The probe behind them waited until a shallow queue had drained, and got through. Control now passes them.

## Pings

Every session had a ping and a pong each 20 s, and a node has 500.

| option | verdict |
| --- | --- |
| Any datagram postpones the ping | Not built. Most sessions carry nothing else. It is used only where a contact is watched for silence. |
| One-way heartbeats | Not built. Both ends must hear, so it saves little. |
| Ping seldom | Not built alone: a death would take minutes to show. |
| **Ping seldom, and name the silent in each ping and pong** | Chosen. Somebody finds a death within seconds, and the news costs no packet. A report only brings a ping forward, so a liar can at most restore the old rate. |

A contact behind NAT sends one-way keepalives, and is pinged when they stop. One in a higher cell is pinged after 24 s of silence,
since few of a node's peers know it. Up to 50 sessions, pings are as frequent as they were.

`BenchmarkNoticingADeath` kills single nodes in a network with no other traffic, and times each table until it suspects them:

| nodes | packets before | after | seconds before: median, p95, most | after |
| --- | --- | --- | --- | --- |
| 150 | 5.8 | 3.5 | 12.5, 21.5, 24.8 | 8.0, 18.0, 20.0 |
| 600 | 13.8 | 4.5 | 11.0, 22.0, 25.8 | 8.0, 16.3, 20.5 |
| 2,000 | 27.6 | 9.6 | 9.5, 21.8, 25.0 | 7.8, 15.8, 20.3 |

**A mistake.** Reachable nodes at first sent keepalives too, by a stale test for a forwarded port. It cost 0.5 at 400 nodes, where we missed it, and 7 at 2,000.

**Still dear: many deaths at once.** When `vote-storm` kills a tenth of 1,000 nodes, pings and pongs are 34 of 124 sends over its 28 s. Ten pings to each
dead peer are 12 of them, and the rest probe the living and tell new depths. Evicting sooner when others agree would save about 5.
It was not built, since short partitions would then end sessions. The pings were [spaced out](#what-this-cost-on-bad-links) instead.

## Have

Each node told its whole neighbourhood of a block that the same push had just brought to all of it. Now it tells four, and one far contact.
The producer, and a node that had to pull, still tell everybody, for then holders matter. Over eight seeds `hostile-third` has a mean p95 of 0.834 s against 0.829,
while single seeds differ by 5% either way. Under a shortage of processors a pull does not widen the announcement.

## Probes

A relay probed after each 256 KB, forty times a block on a fast link. A token bucket would spend its probes on the head of each burst, before a
queue has built up. So a sampler spreads them evenly over the bytes. With every probe restored, `collapse` was no faster.

The estimator's other sign, gaps in the sessions' counters, had never been filled in outside its own tests. Filling it in made the second block after
`collapse` take 1.0 s in place of 0.5. We blamed the fewer probes, then the joined stripes, and were wrong twice: receivers took the senders' losses for their own.
Gaps now count only while no run of datagrams arrives whole, and that block takes 0.51 to 0.58 s.

## What this cost on bad links

`bad-links` had become 6% slower than the release, and `free-riders` 3%. We put each old behaviour back by itself, on `bad-links` at 400 nodes, seed 21.
Like runs differ by 5% in the p95, so we went by the median and the counters too.

| put back | p50, p95, s | vote p95, s | reroutes | drops in downlinks | sends |
| --- | --- | --- | --- | --- | --- |
| all: the release | 0.308, 0.492 | 0.45 | 900 | 38,000 | 115 |
| nothing | 0.317, 0.510 | 0.55 | 1,198 | 52,000 | 58 |
| one send a stripe | **0.310**, 0.504 | 0.54 | 1,210 | **34,000** | 70 |
| every probe | 0.318, 0.500 | 0.53 | **1,021** | 52,000 | 68 |
| every Have | 0.319, 0.501 | 0.53 | 1,315 | 53,000 | 71 |
| every ping | 0.316, 0.518 | 0.54 | 1,662 | 46,000 | 65 |
| no gatherers | 0.318, 0.528 | **0.46** | 1,294 | 54,000 | 75 |

- **Rare probes found a fallen relay late.** A train needed two lost probes. A fast relay has sent its part of a block before it knows of the first,
  so the second came a block later. From 200 Mbit/s one is now enough, and the uplink is probed every 0.5 s, for 0.2 sends. With one enough on every link, two tests of a loud voter on DSL failed.
- **Joined stripes left out of order.** Now only those that are due within 40 ms join. That costs 2 or 3 sends at 400 nodes, and wins back under half of the median's loss. A reach of 80 ms cost and gained little.
- **A vote lost on its way to a gatherer** waited 250 ms beyond the timeout, which is meant for a full modem. It now waits 60 ms. This was not measured by itself.

| p95 at 1,000 nodes, s | seed 21 | 22 | 23 | 31, fresh | 32, fresh |
| --- | --- | --- | --- | --- | --- |
| `bad-links`, blocks: release | 0.520 | 0.519 | 0.530 | 0.532 | 0.470 |
| before | 0.573 | 0.547 | 0.553 | | |
| **after** | 0.547 | 0.538 | 0.528 | 0.530 | 0.474 |
| `bad-links`, votes: release | 0.44 | 0.44 | 0.47 | 0.46 | 0.44 |
| before | 0.64 | 0.75 | 0.85 | | |
| **after** | 0.53 | 0.54 | 0.80 | 0.54 | 0.50 |
| `free-riders`, blocks: release | 0.531 | 0.480 | 0.504 | 0.466 | 0.477 |
| before | 0.548 | 0.494 | 0.516 | | |
| **after** | 0.523 | 0.524 | 0.519 | 0.465 | 0.485 |

So blocks are 2% slower than the release on average in both, and single seeds up to 5% and 9%. In `free-riders` the change is within the noise.
Our guess for the rest there is that votes, which now meet few relays, no longer expose bad peers before a block does: in one run 4,344 forged shreds
were checked, against 758. Votes on bad links remain slower than before they were gathered.

**Many deaths.** Silent contacts now share 8 pings a second, so each gets about 6 before its eviction, not 10. They are suspect as soon as before, but one that
comes back may wait 3 s for a ping. With all of these changes `vote-storm` makes 123 sends on seed 21 and `dead-delegates` 121. The target of 120 is still missed.
`larkspur` at 2,000, seed 1, goes from 65 sends to 66, and its p95 from 0.414 s to 0.413.

## Riding

`Ride` lets a small message wait for a datagram that goes anyway. It suits the acks of votes. The messages here have little to ride on: a Done goes
against the stripes, and is of use only at once. Done is also how a relay finds a dead member within a block. Heads stayed at two polls a second,
since being found behind within 10 s has no second to spare.

## Under load

400 nodes on shared machines, at twice the tipping load, against an idle network:

| | idle | seeds 1, 2 | before these changes, seed 1 |
| --- | --- | --- | --- |
| p95, s | 0.42 | 5.3, 4.4 | 27 |
| all but votes | 29.6 | 33.4, 35.0 | 68.8 |
| votes | 13.0 | 38.6, 38.9 | 42.3 |

So sends still grow by 70%, where 10% was wanted. Nearly all of it is the last hop of votes, whose crew grew with the lag. [It no longer does](votes-crew-under-lag.md).
The rest grows by 13 to 18%: Done, since more relays share a block, then pings, audits and the pull.

## Tests that passed by luck

Fewer Haves changed the random draws, and four tests failed. Three failed on other seeds without any change too: 24, 26 and 5 of 30.
They had shown real gaps: in the census of an unlisted producer's holders, in staying behind while headers are missing, and in a contested
publish, whose retry used the next number too. With those mended they fail on 1, 0 and 0 of 30. The fourth forgot that a Confirm announces a block.

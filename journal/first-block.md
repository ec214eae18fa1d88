# Shared links collapsed in the first block

Figures are simulated, one run each, unless they say otherwise. The scenario is `shared-links`, seed 7401, with `--set warmup=9s --set duration=15s`.
It follows on from [full-links](full-links.md).

## The problem

400 nodes took 0.83 s at p95, and 2,000 took 2.46 s, with 174 sends a second. The worst node seemed to lose 1.6% of the votes.

Most of that loss was the measurement. With `drain=4s` the run ends 2 s after the last votes that count were cast. With 10 s the worst node
lacks 0.12%, and those votes had really expired in queues.

**The wrong guess** was that something grows with the network. We summed each link's time by kind of packet, for each slot of 3 s.
This is the mean link, in ms and packets:

| | 400 nodes, first slot | settled | 2,000 nodes, first slot | third slot | settled, with the first block cured |
| --- | --- | --- | --- | --- | --- |
| stripes of the last hop | 1,492; 5,500 | 612; 2,200 | 1,680; 6,900 | 1,119; 5,400 | 705; 2,700 |
| handoffs | 94; 380 | 35; 130 | 155; 690 | 81; 400 | 40; 180 |
| Dones | 59; 1,100 | 43; 780 | 67; 1,200 | 90; 1,600 | 46; 830 |
| pushed votes | 1,009; 17,000 | 117; 600 | 1,022; 17,400 | 176; 1,700 | 140; 850 |
| tallies | 119; 2,100 | 25; 440 | 184; 3,300 | 136; 2,400 | 34; 590 |
| recovered votes | under 60 | under 10 | under 70 | 210; 1,200 | under 11 |
| pings and pongs | 181; 3,200 | under 20 | 277; 4,900 | 360; 6,400 | under 22 |
| trains | 279; 720 | 15; 60 | 223; 550 | under 75 | 23; 80 |
| **all, at the median link, s** | **3.75** | **1.12** | **4.44** | **2.90** | **1.14** |

So a settled link costs the same at both sizes. At both, the first slot offers more than the link carries, and the repairs of that then keep it full.
The larger network only takes longer to get out, since each node has more peers to doubt. At 400 nodes the warm-up hid it.

**The roofline,** for either size. 40 nodes need 65 MB on the wire, which is 0.48 s at 1,100 Mbit/s. In packets of three stripes that is 1,100, or 0.06 s.
Handoffs take 0.04 s, and votes and upkeep 13% of the link. With the way to the first relays, evenly loaded links would need about 0.73 s.

## Why the first block was not protected

| cause | change |
| --- | --- |
| A path's first stamp was taken for its empty state. | A new path is also measured against the block's other stamps. The wire is unchanged. |
| The delay counted only once a quarter of the block had come late. | Three relays and a quarter of what has come are enough. |
| Most nodes make about one timed request a second, so their verdict took several blocks. | They ping twelve neighbours, who count as late until they answer. A lie lasts for a round trip, once in 20 s. |
| Acks are overdue before any stamp can have crossed the queue. | With no recent block, the push begins with a cautious delay, as TCP does with its first timeout. |
| Single votes filled the link, so few came, so the tick stayed short. | The tick is at least the queueing delay. |
| Late probes set off trains, and late wants were repeated to other peers. | Both allow for the delay. |

400 nodes, the first slot ([switches](alternatives/first-block-switches.patch), which need a function `env.X` that says which are on). A row that begins with "and" adds to the one above.

| | median link, s | fullest, s | last hop, ms | votes, ms |
| --- | --- | --- | --- | --- |
| before | 3.75 | 5.24 | 1,492 | 1,009 |
| stamps believed unchecked, and the tick | 2.96 | 4.56 | 1,399 | 604 |
| and new paths, and probes | 2.63 | 3.54 | 1,257 | 437 |
| and three relays | 2.37 | 3.07 | 1,129 | 386 |
| and every part presumes 200 ms from the node's start | 1.07 | 1.42 | 629 | 103 |
| the tick, new paths, probes and three relays, with the old verdict | 3.00 | 4.32 | 1,320 | 515 |
| and the pings | 2.46 | 3.23 | 1,133 | 391 |
| and cautious acks | 2.20 | 2.88 | 954 | 390 |
| **and a cautious end of the push, and audits** | 1.58 | 2.36 | 706 | 375 |

Presuming a queue everywhere is best here, but a network with votes and no blocks would never learn better, and would delay each vote for good.
A tick that follows the last 400 ms of votes gained nothing that we could see, and was left out. The single wants were not measured alone.

**The cost.** A first block is repaired later. With 30% of 200 nodes mute from the start, it takes 0.70, 0.69 and 0.81 s at p95 against 0.49, 0.54 and 0.64.
A chain whose blocks are over 20 s apart pays that for each block that needs repair. `hostile-third` has a mean p95 of 0.880 s against 0.873, over six seeds, of which one
went from 0.96 to 1.22 and was 0.98 on the next build. `jitter` is unchanged as written, and up to 7% slower after a warm-up of 6 s.

## The settled state

Links were then busy for 0.5 to 2.3 s of a slot, by how many fast relays they happened to have.

| | 800 nodes: p95, s | 2,000 nodes: p95, s | sends a second |
| --- | --- | --- | --- |
| the first block cured | 0.799 | 0.946 | 60 |
| uplinks count only up to what the queue makes useful | 0.766 | | |
| or stripes join over the whole delay | 0.800 | | |
| both | | 0.928 | 59 |
| joins, and the last hop in rounds | 0.777 | | |
| **all three** | | 0.871 | 55 |

Rounds first raised `jitter`'s upload from 1.42 to 1.53. A late shred was sent at once, and again with the leaf that had waited. Paced leaves had always done that.

Fault schedule 77300016f, which [was never cured](bugs/late-blocks-go-first.md), was late again with these changes to the push, and passed with the next. Neither is traced.
Of 290 fresh schedules one failed, and it fails without them too.

## The result

| | p95, s | p99, s | upload | sends | votes delivered |
| --- | --- | --- | --- | --- | --- |
| 2,000 nodes, before | 2.464 | 2.786 | 1.67 | 174 | 99.98% |
| after, seeds 7401, 7402, 7403 | 0.881, 0.848, 0.839 | 0.997, 0.924, 0.947 | 1.46, 1.44, 1.49 | 56, 55, 54 | all |
| 400 nodes, before and after | 0.827, 0.820 | 0.911, 0.919 | 1.40, 1.42 | | all |
| 5,000 nodes, three blocks, seed 7402, with late shreds still sent twice | 0.868 | 0.936 | 1.55 | 61 | 99.9999% in a drain of 6 s |
| 10,000 nodes, two blocks, seed 7404 | 0.878 | 0.944 | 1.47 | 45 | all |
| 400 nodes, a queue of 100 ms, seed 1, before and after | 1.25, 1.11 | 1.31, 1.21 | 1.65, 1.65 | 134, 132 | all |
| 400 nodes, 700 Mbit/s and 10,000 packets, seed 7405, before and after | 4.94, 1.07 | 6.20, 1.12 | 3.55, 1.42 | 298, 47 | 80%, all |

Sends are means over the drain too, which was 4 s in the first row and 6 to 11 s in the others. The first block itself takes 1.1 to 1.3 s from 2,000 nodes on.

## Real machines want the surplus

2,000 real nodes on 25 machines were slower than `92772d5` on plain `larkspur`, before and after the above. Those machines lose packets in bursts
and are up to 200 ms late, but have no standing queue. A third to two thirds of the pushes counted as congested, so those nodes topped nobody up, and a lean push stayed lean.
The simulator's shared machines showed no gain from more surplus (0.65 s either way), so only real runs could decide.

| real, one run each | p95, s | upload |
| --- | --- | --- |
| first series: the above, twice | 0.91, 1.00 | 1.34 |
| `92772d5` | 0.88 | 1.56 |
| no queueing delay at all | 0.87 | 1.36 |
| no limits on flows | 0.95 | |
| second series: the above | 1.08 | 1.44 |
| **at least 120% under any queue or lag; top-ups and more advice below 200 ms** | 0.84 | 1.52 |
| and at least 145% ([patch](alternatives/surplus-on-short-queues.patch)) | 0.76 | 1.67 |

The hosts took less CPU from the last run, and at equal shares the last two were about alike. Both also cut flows later under lag, which was left out.
Added afterwards: in a first block any queue holds copies back. Without that, the test of a first block uploaded 2.07 copies of it.

| simulated: p95, upload | 2,000 nodes, seed 7401 | 7402 | 7403 | 400 nodes | 400 nodes, a queue of 100 ms |
| --- | --- | --- | --- | --- | --- |
| no copies from 20 ms on | 0.881, 1.46 | 0.848, 1.44 | 0.839, 1.49 | 0.820, 1.42 | 1.11, 1.65 |
| and never lean then ([patch](alternatives/wide-push-on-short-queues.patch)) | 0.874, 1.45 | 0.843, 1.43 | 0.820, 1.50 | | |
| **as kept** | 0.878, 1.48 | 0.851, 1.46 | 0.838, 1.51 | 0.837, 1.64 | 0.97, 1.93 |

So the choice misses the targets for upload, of 1.5 and of 1.7 with the short queue.

## Not solved

At 550 Mbit/s and 8,000 packets, a settled load would take about three quarters of the mean link, and so all of the fullest. That still collapses: 5.5 s at p95,
and 58% of the votes. The queues never empty after the first slot. A vote then needs longer than the 2 s after which recovery asks for it,
so nodes are served 1.3 to 1.6 times as many votes as are cast, and pings, tallies and rerouted votes are half of the packets.
Letting the delay count up to 1 s gave 6.3 s and 62%. Untried: moving relays' work off the fullest links.

## A lone peer's recovered uplink

Two nodes, whose producer's uplink recovers from 0.5 Mbit/s after 20, 40 or 80 s, on twelve seeds each. This is the time of the next block of 1.5 MB.

| | range, s | over 3 s, of 36 |
| --- | --- | --- |
| before | 4.3 to 12.8 | 36 |
| a rise of the peer's claimed downlink lifts the flow's limit, and ends its debt | 1.0 to 8.4 | 30 |
| and no train lowers the downlink while there is one peer (not kept) | 4.5 to 8.4 | 36 |
| or a burst from a lone peer brings a train forward | 0.5 to 8.4 | 12 |
| **and so does heavy loss from it** | 0.5 to 1.3 | 0 |

We had blamed the peer's estimate of its downlink alone. But the flow's limit needed 5 s of use to grow, whatever that was.
While the link is at 3 Mbit/s, a block of 200 KB now takes 0.9 s in place of 0.7. At 0.5 Mbit/s it takes 4.5 to 5.9 s in place of 5.3 to 29.

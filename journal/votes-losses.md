# Where votes were lost

Figures are simulated unless marked.

## IDs in place of the lease

A node used to refuse every vote from before its start, and kept a lease on disk so that no clock could undo that. A vote cast 50 ms before a restart
was therefore lost to that node, which stalled a chain of seven validators for 20 s. Promising no repeats across restarts was the mistake: the application has
state of its own, and needs only a stable name. With IDs, the lease, the spans on disk and the jury went, and a restarted node fetches and relays the whole window.

The ID was the start of the signature. A voter can make many signatures for one vote, so it is now the hash of the key and the signed bytes.

## The release's failures

| case | what we saw | cause |
| --- | --- | --- |
| seed 655 | One vote, cast 143 ms before 18 of 23 nodes restarted, reached four. Its voter and the node that lacked it were behind NAT. | The restarted nodes refused it, so they could not carry it between the two. This is inferred from the times. |
| seed 7201482 | Four casts were refused, and none lost. | The voter was not ready for 125 ms after a partition. |
| seed 7201890 | Two restarted nodes lost 89 votes, all cast in the last 5 s before 27 of 44 clocks were put right. | Most of their contacts dropped those votes. We did not trace why the others were not polled in time. |
| power cuts, then a 20 s partition | Real: three cut-off nodes lost over 1%. We had no record of that run. With 15 of 1,000 simulated nodes cut off, one lost 1.05%, all in the first 6 s. | See below. |

The three seeds pass now. In the partition, the lost votes were those of the node's own side. They are few, but so is all that it is due, since
the others' votes are excused around the cut. Its table has one live contact in 124, or none. We traced two such nodes in the new code. One polled its live contact
only every few seconds, because the draw was from twelve neighbouring contacts, all suspect. A suspect's turn now comes on top of a live contact's.
The other was behind NAT and had no session on its side at all, which only the overlay can mend.

## A hostile third

`hostile-third`, 1,000 nodes, 12 s, seed 1. The push is swallowed in the upper hops, where nobody sees it, so recovery carries much of the load.

| design | lost of 4.2 M | worst node | vote p95, s | upload |
| --- | --- | --- | --- | --- |
| one fetch at a time | 9,529 | 78.6% | 2.9 | 1.30 |
| and an unanswered want counts against the class of the peer's claim | 2,061 | 94.6% | 2.6 | 1.30 |
| and after a failure the last good source is asked | 1,076 | 91.7% | 2.5 | 1.30 |
| and each answered poll may begin a fetch beside the others | 0 | 100% | 1.7 | 1.55 |
| **the same without the last good source** | **16** | **99.98%** | **1.7** | **1.52** |

We guessed at runs of bad luck, and built the third row for them. The log of the worst node showed something else: one mute peer with a timeout of 3 s held
the only fetch. At 2,000 nodes and 45 s, seeds 1 to 3 lost 181, 1 and 0 of 30.7 M, with an upload of 1.87.

## Short of CPU

60 nodes at `--slowdown 50`, where signatures alone take 40% of the one processor; means of eight seeds. With no votes the blocks' p95 is 1.71 s.

| design | block p95, s | vote p95, s | upload |
| --- | --- | --- | --- |
| recovery waits for the measured age of pushed votes | 2.2 | 4.3 | 2.1 |
| and votes never wait for blocks | 2.41 | 4.0 | 2.1 |
| and batches are at most 48 | 2.20 | 3.2 | 1.43 |
| **the crew grows with lateness** | 2.19 | 2.0 | 1.27 |
| and votes to relay wait for blocks too | 2.09 | 2.5 | 1.37 |

- The one relay of a neighbourhood was the bottleneck, and everything else followed from its delay.
- Measuring the push's age looked right and was not. Under attack the reroutes made it long, which put recovery off just when it was needed: `hostile-third` fell from 99.92% to
  99.58%, though other code changed between those runs too. It is now a multiple of the node's own lateness.
- The last row was kept at first. But a relay with 400 members is late by its own long turns, on a host with cores to spare, and
  `nearly-all-nat`'s vote p95 went to 2.6 s. It was 1.0 s without, against the release's 0.32 s. In later code it was 0.47 s at 400 nodes and 0.48 s at 2,000.
- The crew first grew from 1 ms of lateness. On a machine of many nodes that doubled the wake-ups just when CPU was short. It now goes with the square of lateness over 10 ms.
- Votes that had come in time were verified and then dropped as too old. They now have 3 s of grace.

So **votes still slow the blocks of a node that is this short of CPU**, by 28% in the final code (2.22 s against 1.73 s). Reading and relaying them does not wait. At `--slowdown 10` it is 4%, and at 20 it is 13%.

## Lateness that was not there

With a third of the nodes mute, a few honest relays still lost 1 to 5% of their votes. We took it for bad luck in polling, and let each unanswered
want in a row add a poll. That shortened the tail for all, and the same kind of node still lost votes. The log of one showed it 232 ms late on an idle processor.
A timer that was set for a time already past counted the whole difference as a wait for a processor. Ten times the lateness is added to the age at which a slot is compared,
so that node's recovery began at 2 s, and the run ended first. A timer is now never set earlier than the present.

`hostile-third`, 1,000 nodes, seed 1, `--set warmup=6s --set duration=7s --set drain=3s`:

| design | delivered | worst node | vote p95, s | upload |
| --- | --- | --- | --- | --- |
| before | 99.963% | 98.37% | 1.89 | 1.20 |
| up to four more polls after unanswered wants, and recovery while votes wait | 99.992% | 98.57% | 1.46 | 1.44 |
| **and no timer in the past** | **100%** | **100%** | **1.46** | **1.46** |

The timer's fix was not measured alone. `hostile-short-slots` at 1,000 nodes for 10 s, seed 3, went from 94.5% at the worst node to 100%, and its p95 from 1.81 s to 1.26 s.
`larkspur` at 1,000 nodes is unchanged: a p95 of 0.396 s, an upload of 1.27, and 9.80 M datagrams against 9.85 M.

## Recovery while votes wait

In seed 94 a flood of blocks kept one node busy, so some votes always waited for it, and a node with waiting votes fetched nothing, lest it fetch those.
Its log shows the fetch allowed at 1 tally of about 30 in 7 s. Waiting votes now count as had, in the comparison and in the filters, and fetched votes have a queue that waits for no block.
Skipping the slots that have waiting votes would be simpler, but one straggler then shuts its slot for 2 s of the 5. We did not build that.

`larkspur`, 400 nodes, 15 s, seed 1:

| `--slowdown` | block p95, s | vote p95, s | delivered | worst node | upload |
| --- | --- | --- | --- | --- | --- |
| 30 | 1.52 | 1.04 | 100% | 100% | 1.28 |
| 40 | 2.11 | 1.71 | 100% | 100% | 1.34 |
| 50, before | 2.83 | 3.52 | 99.89% | 84.8% | 1.80 |
| 50 | 2.84 | 3.39 | 99.81% | 82.7% | 1.59 |
| 50, and an overdue relay passes its last hop on (not kept) | 2.84 | 3.46 | 99.79% | 83.1% | 1.86 |

**At 50 the busiest relays still lose votes.** One that we traced verified nothing for seconds at a time and then had over 3,000 votes waiting, which passed their grace. Giving away its
last hop changed nothing, so we take its time to go to relaying blocks, which are handed out by uplink and not by processor.

## Found by the random schedules

| seed | fault |
| --- | --- |
| 301641 | A vote cast just before the clock was put right by 32 hours was remembered under the new reading. That joined two forgotten stretches into one, and the node was deaf for the 32 hours. |
| 21160 | A banned relay's own votes have no other way out. They are now taken unless it forges those. |
| 20704 | A vote of the microsecond before a start was not early, through rounding. |

## One faulty node, on real processes

At 924799f, on a shared host: 80 runs, one for each size, fault, even casts or rounds of 1 s, and none or half of the nodes behind NAT.
One random node was killed, paused, slowed to 0.5 Mbit/s or cut off for 12 s. It and two others cast 1,000 votes a second in all, or 300 among 40 nodes.

| nodes | healthy voters' accepted votes | delivered to the other nodes | their casts refused | lost and uncounted |
| --- | --- | --- | --- | --- |
| 2 | 73,882 | 100%, which is only the voter's own stream | 15,368, with its only peer faulty | 0 |
| 3 | 198,048 | 100% | 0 | 0 |
| 6 | 197,408 | 100% | 0 | 0 |
| 12 | 196,560 | 100% | 0 | 0 |
| 40 | 59,990 | 100% | 0 | 0 |

The last column takes in the faulty node's votes, and that node itself unless it was killed. Counts can be too high: in an earlier run a paused node of two lacked 288 votes and counted 2,592.

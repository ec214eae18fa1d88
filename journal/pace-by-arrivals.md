# Pacing by arrivals, and what goes first after a restart

All figures are simulated. This continues [return-to-a-full-link](return-to-a-full-link.md).

## The problem

At 500 nodes `fast-chain-faults` had 35 and 24 arrivals over 10 s, on seeds 7401 and 7402, and a p99 on DSL of 1.31 and 1.75 s.
A node without a declared rate filled a gigabit to 58%, and had live blocks of 1.2 s on 50 Mbit/s.

A throwaway build counted, for each 250 ms, what arrived at each restarted DSL node by message type, what its queue dropped, how deep that was, and which shreds and votes were new.
It also logged each live block's review, pulls and end. The *small run* has 70 nodes, of which all seven on DSL are away for 5 s, while a fifth of the others are mute.
Its figures are for seeds 1 and 2, and a difference under 0.3 s is noise.

## The roofline, and where the bytes went

The line carries 56.3 MB in 9 s. Live blocks and votes need 3.8 MB a second, so each other megabyte delays the last missed block by 0.4 s.

| MB in the first 9 s, before | seed 1 | seed 2 | avoidable |
| --- | --- | --- | --- |
| live blocks | 23.4 | 21.2 | |
| missed blocks | 11.4 | 12.4 | |
| their headers, manifests and proofs | 3.6 | 3.5 | |
| shreds that came late or twice | 1.0 | 1.1 | half: two spare stripes save a repair |
| pushed votes | 8.6 | 8.1 | |
| fetched votes that were new | 3.4 | 3.7 | no, but most could come later |
| fetched votes that were not | 0.9 | 2.0 | yes |
| trains | 0.7 | 0.5 | yes |
| control | 0.2 | 0.2 | |
| random loss | 0.6 | 0.6 | |
| idle in the first second | 2.1 | 2.6 | little: four round trips pass before the first shred |
| idle after it | 0.5 | 0.4 | |

The queue dropped another 8 MB. That takes none of the link's time, but it is what made live blocks slow. The queue stood at 100 to 200 ms, and each push overflowed it.
The node then took its own queue for the spread of the push's paths, and for full links at its relays. So it waited 0.4 to 0.7 s before it pulled holes that no stripe could fill.

## What was changed

| step, each on top of the last | last missed block, mean | p99 on DSL | dropped, MB |
| --- | --- | --- | --- |
| before | 9.8, 9.8 s | 2.01, 2.13 s | 7.6, 8.1 |
| the pace keeps to arrivals, and the push is bare from the first headers on | 9.9, 9.4 | 1.68, 2.07 | 4.7, 3.6 |
| trains wait, and sure holes are pulled at once | 9.2, 9.6 | 1.29, 1.66 | 4.2, 3.3 |
| missing stripes are awaited by round trips without queues | 9.5, 9.6 | 1.29, 1.02 | 4.3, 3.1 |
| a burst of 150 KB | 9.3, 9.4 | 1.67, 1.34 | 4.2, 2.6 |
| [peers keep owed votes](votes-restart.md), so each is asked for once | 8.8, 8.7 | 1.04, 1.26 | 3.6, 3.2 |
| votes from before the start follow the blocks | 7.8, 7.5 | 1.20, 1.06 | 3.4, 2.3 |

This p99 is about the worst of 35 samples, so it is noisy. Taken out of the last row alone, the burst cost 0.2 MB more drops and a p99 of 1.61 and 0.95 s, and the early repair a p99 of 1.39 and 1.22 s.

**The order was the cure, not the waste.** At 500 nodes, seed 7401 had 21 late arrivals after the changes to the pull and push, 3 once votes were kept, and none once they waited.

**What waiting votes cost.** Those of the 2 s before the start come up to about 12 s after it, not 3. Peers forget them at an age of 13 to 15 s in these runs.
With mute peers throughout and 8 s away, the last came at an age of 13.6 s. That fell to 13.1 s once a slot's last 64 were asked of every peer,
and to 12.4 s with quick polls and a release 4 s before the end, not 3.5. In the scenario itself it is at most 12.0 s.
Older votes, which are not owed, expire meanwhile: such a node gets under 1,000 of those 14,000, and one that does not wait 600 to 3,000.
So they wait only where the blocks can then be in time.

**The rate.** A link's queue is first in, first out, so it delays every answer, while a peer's delays only its own. If all answers of 100 ms have waited, what arrives is the link's rate.
Our first form went by the mean wait. On the gigabit it then fell to the arrivals at each push, for which the peers queue. It also returned to the estimate a second after a queue, which built the next one.

| `BenchmarkCatchUp`, undeclared: share, median live block | before | by the mean wait | by the least |
| --- | --- | --- | --- |
| 50 Mbit/s among 40 nodes | 83%, 1.16 s | 83%, 1.11 s | 83%, 0.70 s |
| 1 Gbit/s | 58%, and late | 71%, 0.37 s | 71%, 0.37 s |
| 50 Mbit/s from slow peers | 83%, 0.97 s | | 80%, 0.96 s |
| the same with a queue of 20 ms | 80%, 0.99 s | 75%, 0.96 s | 78%, 0.99 s |
| 10 Mbit/s | 78%, 2.33 s | | 83%, 2.10 s |

The gigabit is about 90% full from the fourth second on. The run lasts 19 s, so its start costs a seventh. Probing up to twice the arrivals, not 1.5 times, gained two points.

**Two faults that showed only later.** On two seeds one node of about a dozen was still late, by up to 0.8 s. Live repairs had taken all of its pace for a second, so no old block was refused its turn,
and the node no longer took itself to be behind. It then fetched 2 to 3 MB of votes. Now any block that waits counts.
In 77300016f a late block kept a young one waiting, since the mean of 20 s said that the chain still outpaced the link. Now the latest interval must say so too, which cost the slow links nothing.

**Repairing early in any catch-up,** and not only in a bare push, took the slowest live block of the reference chain from 0.85 to 0.77 s, and from 1.17 to 1.00 s without a declared rate.

## What failed

| option | last missed block | why not |
| --- | --- | --- |
| Charging all that came unasked, also while it fills the link | 1.0 to 1.6 s later | The link idles after each push. |
| Spreading that charge over 400 ms | 0.5 to 0.9 s later | We guessed that the pull's pauses fell in step with the pushes. It dropped more. |
| No old requests while 100 ms of a push are still to come | 0.6 to 0.9 s later | It saves a quarter of the drops. |
| Draining in 0.4 s | 0.2 to 0.5 s later | No clear gain. |
| Taking the node's own queue out of a peer's round trip, when choosing it | the same | No clear gain. |
| Adding that queue to a repair's timeout | not measured alone | 77300016f and 210200f were late with it. The tables above had it. |
| A late block makes way for a young one, even on a link that the chain outpaces | | It is the cause in 77300016f, but a link of 1 to 3 Mbit/s then saved blocks at 67% in the worst case. |
| [No old requests while answers wait over 110 or 150 ms](alternatives/shorter-queue-switches.patch) | 0.1 to 1.0 s later | No fewer slow live blocks. |
| Telling all neighbours of the bare push at once, in the same patch | the same | The surplus did not fall. |
| Draining only a queue that all answers share | | Two points more of a link with a shallow buffer, but a slowest live block of 1.24 s, not 1.16. |
| Believing an estimate that is within a tenth of the arrivals | the same | No clear gain. |

## The result

| `fast-chain-faults`, 500 nodes | seed 1 | 7401 | 7402 | 7403 | 7404 | 7405 |
| --- | --- | --- | --- | --- | --- | --- |
| promises broken | 0 | 0 | 0 | 0 | 0 | 0 |
| last missed block of the worst DSL node, s | 8.4 | 8.9 | 9.4 | 9.4 | 7.8 | 7.8 |
| p99 on DSL, s | 0.59 | 0.79 | 0.82 | 0.79 | 0.55 | 0.78 |
| upload | 1.63 | 1.63 | 1.61 | 1.62 | 1.64 | 1.61 |

Seeds 7401 to 7403 guided the work. Of 150 small schedules, 150 at full size and 15 with votes, all fresh, none failed. The marginal 72000930f is late again, by 0.3 s, and 35044a was on some builds. Neither was traced anew.

| `BenchmarkCatchUp`, undeclared | share | median and slowest live block |
| --- | --- | --- |
| 50 Mbit/s among 40 nodes | 83% | 0.90, 1.00 s |
| 1 Gbit/s | 75% | 0.37, 0.39 s |

That median is 0.7 or 0.9 s, by whether most of nine blocks need a repair.

## What is left

- **The p99 of 0.75 s is missed on four seeds of six.** In the two that we listed, half to three quarters of DSL's slow samples were at restarted nodes, mostly of blocks over 1.1 MB or just after one.
  Such a push overflows a queue that holds a round trip of pulled answers, and its repair waits in that queue too. Each way of shortening the queue took from the 0.6 s that the missed blocks have to spare.
- **The upload** is the push's. Repair and catch-up are 0.06 of it.
- **A longer absence is still late.** In the small run the last block came after 8.2 to 10.7 s with 6 s away, and after 10.6 to 14.0 s with 8 s. The link is 99% full after its first second.
  The checker excuses that only from 70% in saved blocks, which the votes put almost out of reach.
- **Short of CPU,** with 300 nodes at ten a machine, every class had a p99 of 1.8 to 3.3 s, votes were lost, and ten arrivals were late. DSL nodes idled for 7 MB, not 3, and a starved node postpones no votes.
- **An hour away** needs 13.1 Mbit/s. `BenchmarkReturnToTheFastChain` has 13.0, 13.5 and 13.7 on seeds 1 to 3, where it had 11.9. Over four minutes, after three away, it has 14.4 and 14.7.
  At that rate 59 minutes take 82 of the 90. The whole run would take over an hour to simulate, and was not made.
- **`long-partition`** is late on two of five seeds, at 200 nodes. In 7414 about 0.7 s passed before the DSL node heard from the other side, and 1.1 s more before it had the headers.
  Its link was then about 92% full. Neither wait was changed.

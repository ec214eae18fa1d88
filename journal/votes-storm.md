# A storm on full machines

**Problem.** With 2,000 real nodes at ten to a core, 5,000 votes a second took blocks to 4.66 s at p95, and 86% of the votes arrived. Blocks alone leave half of those processors idle.

Figures are the blocks' p95 in seconds and the share of votes delivered. Each is one run, and two runs of one design differ by about 0.2 s and two points.

## Reproducing it

Simulated: `larklab sim scenarios/vote-storm.toml --nodes 200 --per-machine 20 --slowdown X --set warmup=6s`, with `92772d5`.

| X | 1 | 1.3 | 1.5 | **1.55** | 1.6 | 1.9 |
| --- | --- | --- | --- | --- | --- | --- |
| | 0.97; 100% | 2.04; 93% | 3.92; 68% | **5.10; 63%** | 5.15; 57% | 10.3; 24% |

The code before this work had 4.85 s and 54% at 1.55, and 0.94 s with no votes. The model loses far more votes than the real run did at that latency.

Real: `larklab run` on four cores of a busy host. Those cores are too fast for ten nodes each: 0.44 s and every vote. It takes 20 to 25.

| nodes | `92772d5` | of its losses, unread by the lab | before this work | unread by the lab |
| --- | --- | --- | --- | --- |
| 80 | 2.50; 98.7% | all | 2.00; 99.97% | none |
| 100 | 2.35; 95.6% | all | 4.70; 94.6%, and later 6.90; 72% | none |

So [the readers' cure](lab-readers.md) holds. No run had an uncounted loss.

## The roofline

In the model's milliseconds for a node and second, before the slowdown. At 1.55 a node's share is 91 on the fastest machine, 65 on the median one and 46 on the slowest.

| work | least |
| --- | --- |
| blocks and the overlay | 16 |
| receiving votes: 1,000 datagrams, 1.15 MB, and their packets | 13 |
| sending them, in the mean | 10.5; it was 17, and is now 11 |
| verifying | 13 |
| delivering | 10 |
| all | 62.5 |

So half of the machines cannot carry the storm. If relays were spread evenly and no time were idle, about 85% of the votes could arrive, or 95% if only fast machines relayed. 99% cannot.
And the slowest machine needs a whole second of both cores for a block, so at 1.5 s it has time for hardly any votes meanwhile.

## Where the time went

- **Relays.** A last hop of 25 members takes 0.3 to 0.45 of a core, and a full machine gives each process 0.1. Its turns took up to 1.7 s, and the same fast links relay the blocks.
  Most lost votes were sent in full and then dropped as `drop_vote_outside_window`.
- **Repairs.** A node that dropped votes fetched them later, and their voters took that for a failed push: 32,000 of 105,000 votes were pushed to everybody again.
- **Witnesses** lacked what they had dropped. So voters blamed their gatherers and sent to every cell themselves.
- **The pause came late and ended early.** A node hears of a block when it is half-way, and resumed while its machine's other nodes were still at it.
- **On real nodes the low priority was off.** A process that used under 7.5% of a core gave back its second Go processor, and a starved one always does.

## What was built

A node is *starved* for a minute after a block that took over 1 s, if it or its neighbours lag and there are 2,000 votes a second. [The protocol](../docs/protocol/votes.md#short-of-cpu) has the rules.
The runs below measure 15 s at 1.55. They were made at different stages, so compare only within a row.

| change | without | with |
| --- | --- | --- |
| A larger crew, and nothing else | 4.69; 48% | 5.14; 49% |
| A larger crew for every step, with all the rest | 1.74; 89.5% | 1.57; 88.4% |
| The last hop pauses too | 1.90; 80% | 1.71; 82% |
| It pauses from when a block is due | 1.85; 87.5% | 1.64; 88.2% |
| It pauses for 0.3 s after the block | 1.85; 87.5% | 1.66; 87.5% |
| The node's own share has that longer pause too | 1.92; 88.8% | 1.42; 84.7% |
| of which the lead | 1.77; 86.9% | |
| of which the tail | 1.73; 86.9% | |
| Its own share pauses at all, beside the low priority | 2.58; 90.4% | 1.57; 88.4% |
| No search among witnesses | 2.46; 81% | 1.57; 88.4% |
| No repairs, and no search by any starved voter | 2.06; 77% | 1.71; 82% |
| Acks are waited for eight more scheduling delays | 1.67; 85.9% | 1.57; 88.4% |
| A tick of 720 ms, which full runs do not end, in place of 480 | 1.70; 85.9% | 1.64; 88.2% |

Not relaying past the window was not measured alone. We had expected the crew to be the cure. It is the least of them: the repairs took whatever it freed.

**The price** of the lead and tail is about four points of votes, and a block that is due and does not come costs 0.6 s of idle time. Where blocks keep no rhythm, the lead gains nothing.
While starved, votes come 2 to 5 s late. A relay that swallows only some of them is left to recovery.

**A mistake.** The first form paused whenever a block was due, and with short slots one always is. One budget now covers every pause: 2 s in 3.

## The result

| | before | after |
| --- | --- | --- |
| simulated at 1.55, 200 nodes | 4.85; 54% (seed 1) | 1.45; 84% and 1.53; 85% (seeds 2, 3). With the one budget 1.65; 86%, 1.48; 87% and 1.64; 85% (seeds 5 to 7) |
| the same, 400 nodes, 15 s | | 1.85; 78% |
| simulated at 1, 15 s | 0.98; all, with a p95 of 1.3 s | 0.84; 99.998%, with a p95 of 1.9 s |
| real, 40 nodes on four cores | 0.53; all | 0.47; all |
| real, 80, alternating | 1.02; all, and 5.82; 91.8% | 1.33; 99.0% and 1.68; 97.3% |
| real, 100, alternating | 6.24; 81% | 2.45; 78% |

The host's load was 65 to 150, which moved the real runs more than any design did. The target of 1.5 s is met on some seeds only, and at the edge of overload the node may now lose votes that it would have had.

The checker takes the voters' `drop_vote_unacknowledged` off every node's losses, and that is about 20,000 here. Without that allowance, 0.04 to 0.6% of the simulated losses and up to 3% of the real ones
are in no counter of the node that lacked them. They were votes that reached few nodes, and [are counted now](votes-counts.md#the-voters-own-count).

## What was dropped

[`votes-storm-switches.patch`](alternatives/votes-storm-switches.patch) has all of these behind environment variables.

| idea | result |
| --- | --- |
| A member with a backlog tells its relays to pause, as in Ethernet's flow control | 1.91 to 1.71 s, for two points of votes. But a node then cannot count what it was not sent: tallies show only the most that one peer had. It needs a second new message. |
| Block data strictly before votes on the uplink | 1.68 to 1.71 s. Acks then wait, and second tries triple. |
| Whoever is handed a last hop does it | 1.70 to 1.71 s. |
| Gatherers pause too | 1.64 to 1.96 s: their bursts come on top of the last hop's. |
| More gatherers | 1.65 to 1.95 s, with a longer wait for their runs to fill. |

## Allowing for the pause

Counters for each machine showed that the pause itself lost votes, on machines with time to spare too. Three limits had been sized for a steady flow: the queue of 12,288 votes, the uplink's 250 ms, and the window.
Simulated at 1.55, for 15 s. Compare only within a row. [`votes-pause-switches.patch`](alternatives/votes-pause-switches.patch) has the letters.

| change | without | with |
| --- | --- | --- |
| A: the queue holds all that can still be delivered | 1.69; 83.7% | 1.69; 90.0% |
| C: a relay may queue 1 s; with D: the neighbours' lag begins a term too | 1.82; 90.0% | 1.90; 92.2% |
| J: the pause begins 0.25 s earlier (0.2 s is kept) | 1.40, 1.41; 90.6, 91.4% | 1.19, 1.27; 88.6, 89.9% |
| F: votes are taken, relayed and fetched for 8 s | 1.34, 1.31; 86.7, 88.0% | 1.33, 1.26; 87.6, 90.0% |
| polls a second apart, with one machine in three slow | 0.96; 96.1%; 52 sends of votes | 0.91; 97.5%; 47 |
| not kept: dropping votes 1 s early, lest they be verified in vain | 90.1, 91.4% | 87.6, 90.0% |
| not kept: a node with a long backlog passes its last hop on | 87.6, 90.0% | 87.2, 89.5% |
| not kept: a third of the crew | 1.32; 90.0% | 1.40; 90.6% |

Holding the last hop back until the uplink had drained looked cleaner than a longer queue. It pushed votes into the next pause, and doubled the duplicates.

A real run of 2,000 nodes on 25 machines, before these changes, had 3.35 s and 95.1%. Four machines had three quarters of the full queues. About a third hardly lagged, and had the most duplicates.
We infer that those were not starved, so a quarter of the neighbours' lag now suffices, and a block is expected by the median of five intervals. The simulator, where all machines lag, shows no gain from that: 96.9% before and 96.1% after.

| | before | after |
| --- | --- | --- |
| simulated, the whole scenario at 1.55, seeds 31 to 33 | 1.61, 1.61, 1.58; 82.2, 82.7, 85.4% | 1.28, 1.15, 1.35; 87.1, 85.7, 86.5% |
| simulated, 180 nodes, `--slowdown 0.95 --slow-every 3`, 15 s | 1.02; 92.1%; 75 sends of votes | 0.91; 97.5%; 47 |
| real, 90 nodes on four cores of a busy host, 15 s, one run each | 1.66; 81.6% | 1.50; 93.6% |

Before and after, on two of those three seeds one cloud node was unready for about a second, 5 s into the storm. That is not traced.

**A longer queue gains a fixed number of votes,** so short runs flatter it. In a lasting storm the roofline above holds, and 99% stays out of reach.
A profile of 60 real nodes on four cores offers no large saving. A node took 49 ms a second, of which reading and parsing datagrams was 27%, HTTP 16%, verifying 14%, and Go's scheduler 11%.

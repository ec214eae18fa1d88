# Votes give way to blocks

**Problem.** `vote-storm` on 100 two-core machines, ten nodes each, took 4.19 s for a block and lost 9% of the votes. The release meant votes to wait for
blocks, but the wait ran from when their queue opened, so a node with a backlog verified at full speed through every block. And most nodes of a machine
hear of a block last, while its relays there are already at work. Under a CPU quota the status said "use a faster disk".

**Chosen.** Two steps, both only for votes that no other node waits for, and only on a node that lags. They pause during a block. If a block takes over 1 s all the same,
they are verified at nice 10 for a minute. [The protocol](../docs/protocol/votes.md#short-of-cpu) has the rules.

## How it was measured

Figures are the blocks' p95 in seconds, and the share of votes delivered. Each is one run unless several are listed.

- **Simulated:** `vote-storm --per-machine 10`, 200 nodes, 12 or 15 s. *Heavy* adds `--slowdown 1.3`.
- **Real:** 13 to 18 processes pinned to two cores of a 32-core virtual machine, with a load average of 35 to 115 from other work. The same binary
  gave 1.19, 1.42 and 2.18 s within five minutes, so only large differences mean anything.

**A wrong measure.** At first the voters shared the two cores. Starving them delayed their casts by up to 13 s, which lowered the rate and flattered every
variant that starved them. The rows marked *apart* have the voters and the lab on other cores.

## The options

| | simulated | heavy | real | real, apart |
| --- | --- | --- | --- | --- |
| the release's rule | 1.80; 98.1% | 2.63; 89.5% | 1.36 to 2.18; 99 to 100% | 1.36; 100% and 1.85; 97.2% |
| pause during a block | 1.15; 97.6% | | 1.52; 98.9% | |
| the same, with the savings below | 1.05; 99.2% | 1.56; 92.3% | 0.91 to 1.44; 94 to 100% | 0.83; 96.9% |
| all votes at nice 19, always | 0.53; 98.5% | | | |
| only the node's own share at nice 19, always | | | 1.70; 41% | |
| the same under `SCHED_IDLE` | | | 3.36; 30% | |
| its own share at nice 19, while it lags | 0.67; 93.7% | | 0.75; 76% and 0.89; 65% | |
| the same under `SCHED_IDLE` | | | 0.76; 59%, and one node got none | |
| nice 10 while it lags, the pause and the savings | 0.67; 99.0% | 0.83; 87.0% | 0.72; 71% and 0.80; 73% | 0.64; 92.6% and 1.00; 89.5% |
| the same, only above 40 ms of lag | | 1.22; 89.1% | 1.80; 63% | |
| the same, only in the later half of the time between blocks | | 1.03; 88.7% | 0.81; 75% | 0.66; 88.2% |
| the same, but the usual priority once votes have waited 1 s | | 1.47; 91.9% | | 1.37; 88.9% |

What each saving gains by itself, simulated, at nice 10 with the pause:

| | votes | sends a node and second |
| --- | --- | --- |
| none | 95.9% | 216 |
| no fetching and slow polls while behind, and a crew that grows from 50 ms of lag in place of 10 | 97.5% | 194 |
| and a tick of 360 ms while behind | 99.0% | 179 |

**Low priority is not free, and the simulator understates its price.** Nodes that get the processor at once wake more often, with less to do each time:
sends rose from 113 a second to over 300, and verifying fell from 59% of the profile to 35%. At saturation that difference is votes.
We first blamed the garbage collector, but with `GOGC=off` as many were lost (61% delivered against 59%).

**So it comes second.** Used whenever a node lagged, it broke promise 5 where the release kept it. Six real nodes beside four busy loops went from 0.78 s and
100% to 1.53 s and 74%. Ten nodes on two cores lost 0.2% of the votes to make a block of 0.79 s faster. Heavy, with a warm-up of 9 s:

| low priority after a block that took over | p95 | votes |
| --- | --- | --- |
| nothing: always | 1.04 | 83.3% |
| **1 s** | **1.14** | **84.3%** |
| 1.25 s | 1.67 | 86.6% |
| never | 1.96 | 88.6% |

The price is that the first slow block of each minute has only the pause. [`votes-always-lowest.patch`](alternatives/votes-always-lowest.patch) is the simpler rival.

## What a thread of low priority can hold up

| it holds | what was done |
| --- | --- |
| The garbage collector's stop of the world | At nice 19 the longest pause of four nodes was 20 to 214 ms, against 3 to 26 ms with no such thread. That is why it is nice 10. |
| A Go processor | With only one, the thread is not used. The lab now allows a node two, as the product does. A lab node in the storm then takes about 7% more CPU where there is some to spare. |
| The driver's locks | Waking the owner preempts the thread while it has one. Another goroutine now reports the job. Not measured apart. |
| The key cache's lock | Nobody waits for it: they verify without the cache. Not measured apart. |
| The application's locks | The judge runs in an ordinary batch afterwards. |

Linux compares nice values only within one cgroup, or one session where it groups by session. Nodes in separate containers have only the pause.
Not built: a helper process, which would hold nothing, but which a library cannot start.

## The result

The real runs alternate with the release. Nothing here was run on separate machines.

| | the release | now |
| --- | --- | --- |
| simulated, 1,000 nodes on 100 machines, seeds 1 to 3 | 3.84; 91.4% (seed 1, a shorter warm-up) | 1.07, 1.13, 1.30; 94.4, 93.1, 93.1% |
| real, ten nodes on two cores, which is no overload there | 0.47, 0.46, 0.46; all | 0.49, 0.49, 0.47; all |
| real, eighteen on two cores, voters apart | 2.18, 1.19, 1.42, 0.87, 0.97; 99.2% and then over 99.9% | 0.71, 0.63, 0.73, 0.64, 0.62; 96.7, 99.98, 98.7, 99.4, 99.97% |
| real, six on two cores beside four busy loops | 0.52, 0.53, 0.56; all | 0.57, 0.58, 0.67; all, all, 98.8% |

**Left as it is:** at the edge of overload, nodes now lose up to 1.3% of the votes in runs where the release lost next to none and its blocks were in time.
Three earlier runs beside the busy loops, on a busier host, lost 4, 0 and 4%. We did not find out how much of that is the pause and how much the priority.
On the slowest simulated machines the worst node gets 18 to 35% of the votes.

In `larkspur`, which has too few votes for low priority, the pause and the savings took 400 simulated nodes at twenty a machine from 1.44 and 1.41 s to 1.30 and 1.32 s,
and from 120 sends a second to 99.

## Counting

A node that is behind fetches nothing, so what the push missed there used to be lost without a count. It now counts the most votes that any peer's tally showed
for a slot, less those that came. `votes.uncounted` in the lab's report compares each node's losses with its counts. It was 0 in every real run of the chosen design, and 0, 6, 0 and 104 of about
four million lost pairs in four simulated runs of 1,000 nodes. The check is by number and not by vote: copies and votes that were recovered later count as drops too, and can hide a miss.

Found on the way: a loud voter whose carrier died took its own uplink for short, since the carrier's last datagrams arrived after later handoffs had left. It then refused
up to 18% of a network's casts, on idle machines too. A peer now counts as alive only if it is heard a round trip after the handoff.

## Naming the cause

Real, one node of ten under a cgroup quota, with a disk that takes 0.01 s:

| quota | a write's time | lag | the release | now |
| --- | --- | --- | --- | --- |
| 1% of a core | 0.63 to 0.69 s | 0.5 to 1 s | `slow_disk` | `busy_cpu`; every late block `cpu` |
| 2% | 0.11 to 0.27 s | 0.25 to 0.48 s | `slow_disk` | the same |
| 4% | 0.11 to 0.13 s | 0.07 s | no note on either | `busy_cpu`; no late block |

A write took up to twice the lag, so four times the lag is taken off it. The kernel's own count of a thread's waits would be exact, but it is Linux's alone, misses
the waits for a Go processor, and would be a second signal. For a late block we add up the times in which datagrams waited: under a quota the lag can stay below one period,
however long the block takes.

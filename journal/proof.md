# The proof on 10,000 real nodes

**The question, written before the runs.** Does the finished code keep its promises and its times with 10,000 real nodes: calm, with dead delegates, in a storm of votes, with known transactions,
and while whole machines fail? And the fast chain with 2,500? Every smaller network [has flattered](real-machines.md), so this takes 125 machines of eight cores, with one run for each question.
Such machines differ more than builds do, so `92772d5` runs on the same ones. Their own network is measured first.

## The answer

One sitting at `ad5bfa0e`, for 310 core-hours. The figures are in [earlier-figures](earlier-figures.md#real-on-many-machines).

| run | target | reached |
| --- | --- | --- |
| `larkspur` | p95 0.95 s | 0.96 s: **missed**. `92772d5` took 1.09 s on the same machines and seed. |
| | upload 1.5 | 1.64: **missed**. `92772d5` had 2.64. |
| | vote p95 1.0 s | 0.98 s. `92772d5` had 1.34 s. |
| | no node's own p95 over 1.5 s | 311 nodes: **missed**. `92772d5` had 396. |
| `dead-delegates` | the worst block's p95 1.5 s | 0.99 s |
| `vote-storm` | block p95 1.5 s | 1.33 s |
| | 99% of the votes, and every loss counted | 98.7%, and one loss in 1,000 uncounted: **missed** |
| `mempool` | p95 0.6 s | 0.71 s: **missed** |
| `fast-chain-faults` | p99 1.0 s in every class | 0.57 to 0.92 s |
| failing machines | the worst block's p95 1.5 s at the other nodes | 1.25 s |
| all | every promise | **Promise 2 broke** in the storm, the fast chain and the failing machines. Promise 5 broke in the storm. |

`92772d5` broke promises 2 and 5 in plain `larkspur` there. Its p99 was 10.8 s, with 1,051 arrivals late or lacking, on two slow machines. 240 nodes lost over 1% of the votes.

## What the machines carry

`bench/machines` was meant to run first, but its command arrived after its start time. It ran after the two runs of `larkspur`, on the 123 machines that had finished in time.

| packets | the median machine takes in, Mbit/s | the worst twentieth |
| --- | --- | --- |
| 1,300 bytes | 770 of the 800 offered | 700 |
| 10 KB | 2,200 | 1,500 |
| 58 KB | 2,290 | 1,700 |

That is with idle processors. A block for 80 nodes is 960 Mbit, so one copy takes 0.44 s, and 1.64 copies take 0.72 s. The p95 is 0.24 s above that.

## Where the cores and the packets went

Means over the machines, for the 30 s of measuring. The shares are of eight cores.

| run | nodes | tunnel | lab | stolen, and at the worst machine | idle | packets a second | Mbit/s | packets lost |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `larkspur` | 23% | 9% | 2% | 7%, 59% | 57% | 5,800 | 550 | 0.19% |
| with `92772d5` | 30% | 12% | 2% | 9%, 49% | 46% | 9,000 | 850 | 3.3% |
| `dead-delegates` | | 11% | 2% | 8%, 53% | 54% | 8,800 | 490 | 0.07% |
| `mempool` | 22% | 7% | 2% | 6%, 51% | 61% | 4,300 | 240 | 0.02% |
| failing machines | 31% | 12% | 2% | 8%, 53% | 45% | 10,000 | 600 | |
| `vote-storm` | 48% or more | 15% | 5% | 5%, 35% | 15% | 11,100 | 1,110 | 0.44% |
| `fast-chain-faults` | 23% or more | 11% | 3% | 6%, 46% | 50% | 7,300 | 740 | 0.001% |

## The causes of the misses

- **The nodes over 1.5 s.** With ten blocks, a node's p95 is its slowest block. About 300 of the 311 sat on five machines, from which the hosts stole 17 to 59%. On the 98 machines that lost under 10%, the p95 was 0.82 s, counted from the producer's save.
- **The upload** was our choice. A leaner push had 1.43, and [was slower than the release](real-machines.md#before-the-proof) on such machines.
- **`mempool`** sends a third of the bytes, but a node still needs 72 ms of CPU for a block and its votes, against 76. Ten nodes share a core, so the processors set its time. It was 0.62 s where under 10% was stolen.
- **The storm's lost votes.** Three machines had 71% of them. They were 4 to 5% idle, and their hosts stole 18 to 35%. The same three had nearly all of the 147 late arrivals.
  The 17,958 uncounted losses were at seven nodes, all of which the scenario killed at 12 s, with votes still in their backlogs. The lab reads a node's counters 1.5 s before it kills it. One voter also refused two casts without cause.
- **The failing machines.** The 261 late arrivals were at nodes that had just come back, most of them on two of the twenty machines. On the others the median node caught up in 4.3 to 7.4 s. [The roofline](restart-of-a-machine.md#the-roofline) is 2 to 5 s.
  No node lost more than 0.04% of its votes. The partition lasted 14 s and not 15, because we timed its end from the step before it.
- **The fast chain.** 40 of its 501 restarted nodes got their last missed blocks after 10 to 13.5 s. All that the report names are on DSL, which has 36% to spare, so five missed seconds need nine at the least.

## A false alarm

The checker also reported a broken promise 1 in the fast chain: at 12.735 s a restarted node answered `not_ready` for a block "on its disk". The node was right. It got the header at 12.109 s, and saved the block at 13.272 s.
The lab had begun to read its disk back at 12.001 s, took over 1.6 s, and dated all that it found by the beginning. It now leaves out what arrives meanwhile. The run was not repeated.

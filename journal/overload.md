# Level goodput under overload

Offered more than its processors carry, a network delivered less and less, and then went unready. [The earlier window](publish-window.md) saw only queues on links, and only of 500 KB or more.
Models wrote and measured all of this. The code is `bulk/window/flight.go`, `striped/reserve.go` and `publish/admit.go`.

## The method

`bench/overload` offers real nodes blocks at a fixed rate over HTTP, never repeats a refused one, casts 500 votes a second, and checks every stream against the answers.
A block counts once every node has it. *Small* is 16 nodes with 64 keys each and blocks of 2 KB. *Crowded* is those and the generator on four cores of a machine with a load of 50 to 110, one run each.

## The result

On an idle machine of 32 cores, three runs in turn with `977975b4`. Small has a core for each node, and large is four nodes with two each.

| load | offered | `977975b4` | `8283eae6` |
| --- | --- | --- | --- |
| small, blocks a second | 1,200 | | 1,209, 1,197, 1,201, in 25 ms at the median |
| | 4,000, the first 5 to 8 s | 262, 334, 352, and nodes go unready | 2,120, 1,077, 1,875 |
| | 4,000, after 15 s | | 1,926, **29, 290** |
| 1.5 MB, MB/s | 600; 210 | 61, 112, 142 | 152, 140, 146 |

Ten minutes, one run each, on a machine with a load of 50 to 190:

| load | offered | delivered in all; in the worst half minute or minute | unready | votes lost | refusals, p50 | peak MB |
| --- | --- | --- | --- | --- | --- | --- |
| small, crowded, `8283eae6` | 700 a second | 276; 223 | never | none, and 20 refused | 73 ms | from 106 to 268 |
| 16 to 32 MiB, three nodes with a core each, with the unmerged patch below | 205 MB/s | 78; 72 | never | none | 8 ms | 439 to 480 |

- **Small blocks' memory is not level.** It rose by 1 KB a block. We take that for the index of retained blocks and its garbage, and did not profile it. Its rate fell from about 290 to 245 in the last two minutes, when a block cost 0.87 ms for 0.78.
- **The large run failed in its last seconds,** with `lost_block` for block 1. The benchmark cuts old bodies out of the files, and the store's scan begins ten minutes after the start.
- Votes give way to blocks, so the slowest took 2.4 s beside large blocks and 7.7 s beside small ones.

Short runs of 10 to 20 s give the capacity on that machine. They have the unmerged patch too.

| load | offered, and delivered |
| --- | --- |
| 16 to 32 MiB, MB/s | 70: 70; 95: **85** |
| 1.5 MB, MB/s | 75: 75; 105: **84**; 210: 79 |
| small, crowded, blocks a second | 250: 250; 700: **303** |

So the long runs delivered 92% and 91% of the best short ones, and 1.5 MB 94%. Without the patch, three nodes with a core and 64 keys each carried 1,624 small blocks a second of 3,500, level for 24 s.

## Why small blocks topped out

Crowded, offered 800 a second, the rate fell from 326 to 150 to 39 within 11 s, and 14 looks found a node unready. A block then cost a node 6.3 ms, from 0.7.

1. **Nothing held the producers.** The network's queue was in sockets, and no producer had 500 KB in it.
2. **The table of flights was full.** A flight lingers for 2.5 s and six lags, so 1,024 are reached at 250 to 400 blocks a second. Each new block then searched all of them for a victim, through a map: 21% of all CPU, and much of the collector's 13%. Victims were often unsaved, and had to be pulled.
3. **A block of two shreds took 17 sends:** five stripes, five Dones and five Haves.

Each row includes those above it. Crowded, offered 800 to 1,000.

| change | blocks a second | CPU for a block, ms | |
| --- | --- | --- | --- |
| none | 175 | 1.37 | falls |
| a window clocked by receipts | 155 | 1.50 | falls: the window alone is no cure |
| a full table ends an eighth of its saved flights at once | 352 | 0.66 | level for 12 s |
| three stripes, and Dones and Haves share datagrams: 7 sends | 237 | 0.90 | **falls**, by the first wrong guess below |
| silence does not open the window while processors are short | 366 | 0.61 | level, but blocks take 7 s |
| the window goes on limiting while it is in use | 292 | 0.75 | level, and a block is in flight for 0.3 s |

So a deep queue buys a fifth more, through larger batches, and is one step from being unready. Halving the sends gained under a tenth: their system calls were 13% of the profile.

**What is left** is flat. Of 0.6 to 0.75 ms, the signature takes 13%, allocating and collecting 17%, the API with its refusals 8%, sockets 5%, and the store 5%.
The roofline is about 0.15 ms there: a signature, three datagrams and a write. To get near it, small blocks would have to share a flight and a signature, as votes do. That changes the wire, and was not built.

## The window

A producer asks six random contacts for a receipt with each block anyway. When half have answered, the middle of the network has saved it, whatever held it up. That needs nothing new of old nodes.
The window is the recent rate of those arrivals, times the delay without a queue and 200 ms, and two blocks. [An earlier try](publish-window.md#what-lost) followed the first receipts, and had no cure for false repairs beside it.

- **The base must not creep.** A minimum that expires rises with a standing queue, and BBR's remedy needs all producers to drain together. Here it rises only by a block that had at most one of its node's before it, and less what the network tells of its queue or lag.
  If that covers a share *s* of the real queue, the queue ends at 200 ms / *s*. With one lag taken off, the base still went from 90 to 460 ms. Three hold it.
- **It allows for slow disks.** Drafts count from before their write, so the span has two of the producer's writes, and twice the base on long paths. A wait for a slow sync is no longer reported as a queue.
  With 0.4 s for each sync on all four real nodes, that took the rate from 4 to 10 MB/s. **That misses 20.** A group takes three syncs, and two or three more for every new segment, so 32 MiB allow about 16. [It was met later](slow-syncs.md).
- **The middle is not enough, and that is open.** With a core for each of 16 nodes, what reached every node fell from 2,000 blocks a second to 29 and 290 in two runs of three, and some went unready. As many calls were accepted as before, so a few nodes had fallen behind.
  In an earlier run like it, sockets overflowed and small blocks were pulled. Being behind costs a node about half its rate: among eight simulated ones, one at half speed saved 55 blocks a second where the others saved 205. [It has two causes](behind.md).
  [A patch](alternatives/wait-for-the-slowest.patch) narrows the window to two blocks while most nodes lag and any contact is a span behind. It was not run on those 16 nodes. On three real ones it cost 4%.
  Among six simulated equals it took the slowest block from 0.7 to 2.3 s and cost 7%, and it did nothing for the node at half speed. So it was not merged.

Wrong guesses:

- **That a second without receipts is a partition.** With a lag of a second it was the load. The window opened, 256 drafts left, and the network went unready.
- **That nothing need be held while the oldest block is young.** Each time the queue drained, all that waited left at once: 108 blocks where five fitted.
- **That what arrived in the last span is the window.** Receipts come in bunches, so that was the whole last window, however late.
- **That any late block is load.** Peers that enforce a rate limit, and stand-ins, give slow receipts for a few hundred bytes. Three tests of the chain found that. So under 500 KB it takes a lag too.

## The handoffs on one site

Each block had its own window of handoffs, and a first shared one forgot a block after 50 ms without an ack. A block whose members were late then sent all its parity, so lateness tripled the producer's bytes.
Now one window slides over all handoffs, and a block is overdue only from its own turn. On one core a node, with blocks of 25 MB, the rate went from 55 to 71 MB/s, pulls ended, and the producer's memory fell from 596 to 429 MB. That includes the lean push under lag, and a slack of 100 ms.

A late handoff at first held the window for 50 ms and the window's time on the link. That hid the queue of slow links inside the producers, and gave the busiest an equal share only:

| simulated `surge`, the slowest block of seeds 1, 3, 4 and 5 | seconds |
| --- | --- |
| before all this | 3.7, 3.7, 3.1, 3.3 |
| that window of handoffs, without receipts' window | 4.7, 5.5, 3.6, 4.4 |
| and with it | 4.7, 5.5, 3.6, 4.2 |
| 50 ms only | 4.1, 3.5, 3.1, 3.5 |
| the same with a slack of 500 ms | 3.8, 3.8, 3.0, 3.8 |

That left no bound on what waits in a slow uplink, so the 50 ms now count from when a handoff leaves it. In the mean of eight seeds that took 4.0 s, and **3.8 s** once a spare stripe that waits there held nothing up.
It is 3.5 s with no window of handoffs, as it was before all this. Single seeds run from 3.0 to 5.3 s, and did from 3.1 to 4.7.

We first blamed the slack, and then the lean push. Switching off one part at a time found it.

## Refusing

A draft waited behind up to 256 others, which is 13 s at a node's share of the small load. Four rules were tried:

| refuse when | outcome |
| --- | --- |
| the key's first draft has waited 1 s | The surge was refused too. And each of 64 keys could still queue one. |
| it has waited 4 s, or 0.5 s after 10 s of overload | By then the queue was full: accepted blocks took 7 s at the median. |
| the expected wait is over 6 s, or 0.5 s after 10 s | It is the drafts ahead, with keys taking turns, times the recent interval. But the surge's backlog outlasted the 10 s. |
| **the same, with 0.5 s from the first refusal on** | |

Keys used to be served in the order of their configuration, so the last of 64 would have starved.

## A claim that follows the processors: no gain

The plan was that a node claims the least of its link and what its processors sustain, so that relaying leaves slow machines. [The patch](alternatives/claim-by-lag.patch) claims at most 2 Gbit/s × 12 ms / (12 ms + lag), since a turn sends 12 ms of the link.

Simulated `larkspur`, one seed each: the mean and the p95 in seconds, of the nodes on the two thirds of the machines that are never slowed.

| nodes; on a machine; `--slowdown` | no slow machines | a third at half speed | and with the patch |
| --- | --- | --- | --- |
| 300; 10; 1 | 0.342, 0.441 | 0.375, 0.457 | |
| 300; 20; 1 | 0.573, 0.744 | 0.613, 0.785 | |
| 240; 20; 1.3 | 0.751, 0.955 | 0.814, 1.011 | 0.838, 1.050 |

So the others are 7 to 10% slower in the mean and 4 to 6% at the p95 as it is, and the patch makes that 12 and 10%. [Weights by lag](lag.md) already move the work, and a claim that changes has to be told to every keeper.
A rate that is measured over saturated sending, and not derived from the lag, was not tried.

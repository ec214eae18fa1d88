# Returning to a full link

All figures are simulated.

## The problem

In `fast-chain-faults` a DSL node is away for 5 s. Its last missed blocks came 10 to 14 s after its start.

The traces so far showed what was sent to such a node, half of which can be lost. So we counted what arrived, by message type, with a throwaway patch.
The *small run* below is that scenario at 70 nodes, in which all seven DSL nodes restart. Its figure is the mean time of their last missed block, on two seeds.

## The roofline

The line carries 62.5 MB in the 10 s. The first 0.3 s pass before any answer, and 1% is lost, which leaves 60.

| in the first 10 s, seed 1 | needed, MB | arrived before | after |
| --- | --- | --- | --- |
| the push of 25.7 MB of live blocks | 28.4 | 31.0 | 27.7 |
| the push of votes | 9.9 | 9.7 | 9.9 |
| fetched votes | 2.8 | 4.9 | 4.1 |
| trains and control | 0.3 | 1.0 | 0.9 |
| the pull, of 13 missed blocks and of repairs | 14.2 | 12.9 | 16.9 |

So the mean case has about 4 MB to spare, and the 38 block sizes alone vary by 1.8 MB. Each wasted megabyte is half a second.
The checker excuses a node that saves blocks at 70% of its link, whatever else that carries. Beside these votes 72% is the most that any protocol could reach.

## What was changed

| step | small run |
| --- | --- |
| before | 12.5, 11.0 s |
| after | 10.3, 9.5 s |

**A bare push.** A node whose old blocks wait for its downlink advises 100%, and relays then top it up by only as many stripes as they lack themselves.
These rows are from an earlier build, with 12.4 and 11.4 s before.

| form | small run | median live block |
| --- | --- | --- |
| the advice alone | 11.9, 10.7 s | 0.50, 0.46 s |
| **and top-ups without a surplus** | **10.7, 10.1 s** | 0.52, 0.47 s |
| and no top-ups | 10.3, 9.8 s | 0.80, 0.67 s |

One spare stripe in place of two gained nothing. With the reference chain the bare push gained under 3% of the link, and the slowest live block took up to twice as long.
So it is advised only where a quarter of the link comes unasked.

**A pace that drains.** The limit took any standing queue for a link that was slower than thought, and fell to 70%. Where the pull has a third of the link, that stops it, and
each push makes such a queue. Now the limit falls only to what has arrived. The pace leaves free a share of the link that is in proportion to the queue.

| with the bare push | small run | median live block | votes that came twice |
| --- | --- | --- | --- |
| the old limit | 11.5, 10.8 s | 0.48, 0.45 s | 3,800, 3,300 |
| no limit and no draining | 10.5, 9.3 s | 1.00, 0.54 s | 9,800, 5,900 |
| no limit, a queue drained in 1.4 s | 10.3, 9.2 s | 0.59, 0.51 s | 8,300, 3,800 |
| in 0.67 s | 10.3, 9.7 s | 0.52, 0.50 s | 2,900, 3,600 |
| in 0.33 s | 10.9, 10.2 s | 0.50, 0.47 s | 3,800, 3,400 |

We took 0.8 s. A clock that counts arrivals cannot drain a queue by itself: what the queue drops never counts.

[The votes' part](votes-restart.md#two-askers-on-one-downlink) was done first, and is in "before".

## What failed

- **Letting simulated nodes remember their rates,** as real ones do. We took the guess of 100 Mbit/s for a main cause. The small run had 10.5 and 10.1 s with it, so the simulator stays as it was.
- **Giving up the votes from over 2 s before the start** gained 0.25 s. They cannot be replaced, so they are still fetched.
- **Three more rules against votes that come twice:** a later first comparison, never a second peer for a large lack, and none for a slot whose answer has begun. Together they gained 0.15 s, and each takes tries from a vote.

## Two faults of the queue

| fault | how we knew | cure |
| --- | --- | --- |
| A request paid for a proof of each stripe, asked for or not. | In 77300033f a 2 Mbit/s link was pulled at under 0.8, in requests for gaps. | It pays for those that it asks for. Using the holder's upper bound instead cost up to 2% of the link. |
| Producers took no turns. Each one's first block tied with the others', and age broke the tie, so a backlog won every time. | The test of that order failed after the first cure. It had passed on leftovers. | A block waits from the end of its producer's last turn. In that test the modest block is now second, and was third or later. |

## The result

| | before | after |
| --- | --- | --- |
| `fast-chain-faults`, 200 nodes, seeds 11 to 13: late arrivals | 22, 25, 37 | 0, 0, 13 |
| `BenchmarkReturnToTheFastChain`, seeds 1 and 2: missed blocks in the first 30 s | 7.0, 8.4 Mbit/s | 11.9, 11.8 |
| the same: median live block | 0.50, 0.46 s | 0.55, 0.58 s |

The first row's "before" also lacks the cures of the votes' bookings. **The scenario still breaks promise 2 on some seeds.** About 4 MB of the 60 are still wasted, in four parts of which none is half.
Putting missed blocks before live ones would pass, and was not built: live blocks are promised to come first.

**An hour away.** After 59 minutes a node needs 13.1 Mbit/s, or the last blocks expire. Two DSL nodes among 20 saved 15.4 over 50 s, on links that were 98% full.
Their votes took only 7 Mbit/s, where the full load takes 9, so we reckon with 13.5. That leaves no slack, and the whole run was too long to simulate.
At a twentieth of the rate and without votes, a node on 2 Mbit/s did get all its blocks in 81 minutes. So holders keep and serve them for that long, and no pinning was built.

**After a partition** the first shred comes in 1.3 to 2 s, and the link is then about 95% full. `long-partition` was late on three of four fresh seeds at 200 nodes. **On the far link** four round trips and the bytes
take 10 s by themselves. We changed neither. With 40 times the nodes leaving or joining in an hour, 150 nodes kept every promise on two seeds.

## What the pull's limit was worth

We had [deleted the pull's own limit](link-gauge.md), and that cost two things where the rate is not declared. On 50 Mbit/s the estimate stayed at its guess of 100, or grew to 74 between cuts, so a queue stood.
And a gigabit link fell below the promised 70%, presumably since only the limit had raised the pace between trains.

| `BenchmarkCatchUp`, undeclared | no limit | a bound by arrivals | the limit again |
| --- | --- | --- | --- |
| 50 Mbit/s among 40 nodes: median and slowest live block | 1.13, 1.31 s | 0.62, 0.64 | 0.73, 1.01 |
| 50 Mbit/s with a queue of 20 ms: share of the link | 79% | 77 | 79 |
| 1 Gbit/s: share of the link | 58% | 56 | 76 |

[The bound](alternatives/pace-by-arrivals.patch) keeps the pace to the highest recent rate of arrivals while answers queue. It is half the code, but never raises a rate.
Neither alone cured `NodeOnTooSlowALink`, which failed four cases of six without a limit and one with it. It passed once a full downlink drew fewer trains and the order of its blocks had changed.

**Neither is in.** With [the limit back](alternatives/pulls-own-limit.patch), 210200f, 2598 and 72000930f are 0.2, 1.8 and 6.6 s late. Ignoring a limit within 30% below the estimate cured the first,
and made 77300016f late instead. [Later](pace-by-arrivals.md) we built the bound so that it also raises the pace.

### What the full link still wastes

These runs have 50 nodes, five of them on DSL. Seed 1 is the heaviest of four, and the only late one. The table is with the bound. Needs for blocks are reckoned from what was saved, a tenth for headers, and about one block under way.

| in the first 10 s, MB | arrived | needed | the rest |
| --- | --- | --- | --- |
| blocks, pushed and pulled | 43.8 | about 42.3 | about 1.5 of surplus, of which only 0.1 was pulled too late |
| votes since the start, and from the 2 s before it | 13.4 | 12.6 | 0.8 came twice |
| older votes | 0.6 | | not owed, but they cannot be replaced |
| trains and control | 0.7 | | |
| idle | 3.4 | about 1.9 before any answer | 1.5 |

To be on time this seed needs 56 of the 60 MB. So the bytes do fit, but only if the five kinds of waste stay under 7% together, and they are about 8%. Each megabyte is 0.4 s.

| mean time of the last missed block | seeds 1 to 4 | verdict |
| --- | --- | --- |
| no limit | 10.4, 9.0, 8.1, 8.6 s | |
| the limit, on a slightly earlier build | 10.6, 8.9, 8.1, 8.8 | the slowest live block takes 1.0 to 1.8 s, not 1.9 to 2.2 |
| the bound | 10.7, 8.9, 8.1, 8.8 | |
| and no second peer for a slot of votes after a start | 10.8, 8.6, 8.0, 8.3 | loses votes among mute peers |
| and a bare push from 15% of what arrives | 10.6, 8.6, 7.8, 8.3 | not measured with the reference chain, where a bare push was costly |

## The open schedules

Seeds move in and out with any change of timing. Four left the list and four joined it, and we claim none of the former as fixed. These causes were read from their logs, and not proved by a fix:

| seed | cause |
| --- | --- |
| 2034, 99100468 | A start awaits a block of a corrupt node, or while one is a holder, and newer blocks renew its 5 s. |
| 569h | A start waits 5 s for an unserved claim, and 5 s more for those of nodes that answered late. It is 0.1 s over. |
| 72000930f | A greedy producer's pushes fill all five uplinks, and many Pulls are refused. |

Shortening those waits trades a late start for an early one, so they stay. The record's seed 2202 passed when it was run again, and is not traced.

## At 500 nodes

`fast-chain-faults`, simulated, on the fresh seeds 7401 and 7402. The changes above halved the late arrivals, and made DSL's live blocks worse. The limit wins back only part of that, so it stayed out.

| | late arrivals | p99 of the slowest class, s | nodes that lost votes of their window |
| --- | --- | --- | --- |
| `9ae489b2` | 69, 50 | 0.92, 0.72 | 0, 0 |
| `74925253` | 35, 24 | 1.31, 1.75 | 0, 1 |
| with `pulls-own-limit.patch` | 31, 20 | 1.14, 1.00 | 0, 0 |

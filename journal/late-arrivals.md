# Late blocks and late starts

All figures are simulated. A developer (a model) made them, and traced each seed by what every node sent of which block in each second.

## Where they are

A pass or a failure says little, so a sweep now counts the schedules whose slowest block or start took over 6 to 10 s without an excuse. *Excess* below is the sum of what those took beyond 5 s, up to 8 s each.
Fresh seeds at full size were split by their scenes, at `54797c30`:

| schedules | share of all | fail |
| --- | --- | --- |
| with a greedy producer | 5% | 10 of 120 |
| with a downlink that is slower than the chain | 10% | 0 of 120, and later 2 of 200 |
| the rest | 85% | 1 of 500, by the relays' mean |

The traces showed six causes. Two were plain bugs: [a rate that was no number](bugs/a-rate-that-is-no-number.md), and a window that waited for lost receipts.

## A producer signs more than it can send

A push that finds no relays leaves nothing in the queue, so the producer signed on. A push that waited over 2.5 s behind earlier ones was even dropped whole, as quiet.
Either block then left in answers to pulls, with a fifth of the uplink, while newer pushes took the rest.

Sixteen seeds that had failed with a greedy or slow producer:

| | fail |
| --- | --- |
| a late block keeps its debt, and a node that is cut off goes by its earlier rate | 8 |
| that, and a producer's push does not expire in the queue | 5 |
| the earlier rate, and a draft behind a late block waits for all that is queued | 7 |
| that, and no expiry | 5 |

Forty such seeds, all with the earlier rate and no expiry:

| | fail | excess |
| --- | --- | --- |
| one copy of each block is never forgiven | 21 | 177 |
| that, and the wait for the queue | 15 | 143 |
| the debt of late blocks | 14 | 146 |
| that, and the one copy | 14 | 146 |
| **those two, and the wait** | 12 | 117 |

The one copy adds nothing, and is not in. Later, on 28 seeds, with the change of the next section:

| | fail | excess |
| --- | --- | --- |
| as above | 12 | 107 |
| a node that is cut off keeps its debt too | 10 | 105 |
| **that, and first copies get half of the uplink's time** | 10 | 92 |
| the same without the wait for the queue | 11 | 101 |

These seeds were chosen because they failed, so only [the fresh ones](#fresh-schedules) show the gain. One got worse: in 280001680f seven lost blocks are signed again beside a downlink of 3.5 Mbit/s, and a block takes from under 5 to 25 s by the timing.

**What it broke.** The wait throttled a producer that is cut off with three slow nodes, so it does not apply there. And behind a policer a draft waited 9.9 s.
I blamed the new rules, but the uplink was idle and nothing was pending. The window needs more receipts than a confirmation does, and nothing repeated a lost Confirm after that. Now a waiting draft does, and that run's slowest block takes 4.4 s.

## A few slow holders are no faster than one

All askers take the oldest block first, so each holder sends a copy of every block. In `BenchmarkCatchUpFromFewHolders`, all but some of 16 nodes come back empty and need 24 MB from holders with 20 Mbit/s.

| seconds, mean of four seeds | 1 holder | 2 | 4 |
| --- | --- | --- | --- |
| the payload alone | 9.6 | 4.8 | 2.4 |
| before | 15.9 | 14.3 | 13.3 |
| *guess*: a holder takes a block for as scarce as the last, while its poll lasts | 14.5 | 13.2 | 12.3 |
| *lots*: a holder that refuses is first asked for the blocks that fall to it | 15.3 | 9.2 | 8.5 |
| lots for every holder that is slower than the asker (not kept) | 16.1 | 9.2 | 7.6 |
| guess and lots | 14.6 | 8.4 | 7.9 |

| mean of the first two seeds | 1 | 2 | 4 |
| --- | --- | --- | --- |
| guess and lots | 14.9 | 8.5 | 8.3 |
| those, and second lots from the far end | 14.7 | 8.7 | 7.6 |
| those, and stripes stay out for 1 s after the last has left | 14.4 | 8.1 | 8.1 |
| all, and three holders among eight contacts are not "spread" | 14.1 | 8.6 | 5.7 |
| **all, only up to eight holders, and without the rank of repair for a guess** | 14.2 | 8.3 | 6.2 |

The last row keeps it away from large networks: `wide-chain` at 40 nodes has the same figures to the datagram. Sharing by stripes would be more even than by blocks, but a holder replaces stripes that are out, and would run into the next one's share. That was not built.

**What stands in the way.** Headers and proofs add 8%, trains 5%, and the start and the last round trips about 1.5 s. A shred that the first asker loses is then asked of the holder by all, since an Offer shows no gaps.
With four holders, 16 lots fall unevenly, and all four then work on the last blocks.

Dropping a producer's spare stripes while answers wait gained nothing: an excess of 130 for 129 on 30 seeds.

## The nearest holders are out of budget

In the wide schedules 9507 and 9526, all nodes pull one wide block. The fast holders spend their two copies, and refuse. A live block had no rest for that, so a node asked the same five 100 times a second, and its link idled for seconds beside dozens of holders with budget.
Now a holder rests after four refusals in a row. The slowest block took 17.8 and 11.1 s, and takes 7.3 and under 5.
`shared-links` at 160 nodes, with 3,000 packets a second and a queue of 100 ms, has a p95 of 2.84 and 2.44 s for 3.31 and 2.34, which is noise.

## An outage is taken for a guard

In 280002352f and 270120099f the node's peers went away amid a burst. It took that for a guard against floods, and caught up at 31 of 100 and at 10 of 300 Mbit/s.
After a first bar the limit now has room for the backlog, and both pass. A node with a long backlog behind a real guard pays with a second bar. The tests of guards are as they were.

## Failed: a downlink that needs 4 to 7 s for a block

Pushes that such a node has turned away still take 0.5 to 1.6 s of it for each block, mostly as handoffs. [Five switches](alternatives/slow-downlink-switches.patch) were tried: no handoffs to it (`c`), no burst (`b`),
Done as soon as others have the block (`a`), deadlines by the payload's rate (`g`), and producers with few blocks first (`t`).

| | 32 seeds that were late or close: fail, excess | 240 fresh ones with such a link |
| --- | --- | --- |
| none | 10, 107 | 2, 78 |
| `a` | 10, 103 | |
| `acb` | 8, 90 | |
| `acbgt` | 7, 84 | 2, 79 |

They halve those bytes, and mend the seeds that I had looked at. Fresh seeds show nothing, so none is in.
The limit is arithmetic. If a block takes 6.1 s and the one before it is 6 s older and only just in time, it is late, whatever the order. Only dropping the earlier one would help.

## Failed: the return to the wide chain

At 40 nodes, seeds 3 and 2, returning nodes are level after 3.08 and 3.42 s in the mean and 3.98 at worst, and downlinks drop 80,000 and 37,000 datagrams. On seed 3, two of the eight nodes have 70% of the drops.
The one that I traced has 20 MB of answers asked for when a push begins. Those fill the link, the push wants all of it too, and its requests go on at about a third of the link.

[Half of the link each](alternatives/half-of-the-link-each.patch) paces the push to such a node at 45%, and keeps the pull below the rest between pushes too:

| | level, mean | worst | drops |
| --- | --- | --- | --- |
| the pull keeps to 55% | 3.38, 3.99 s | 4.45 s | 25,000, 33,000 |
| that, and at most 45 ms overdue | 3.47, 3.88 | 4.34 | 52,000, 43,000 |
| the pull keeps to 65% | 3.10, 3.74 | 4.26 | 50,000, 49,000 |

Each is slower, and none ends the drops. I take the rest for answers that holders keep back and then send together, which only the holders could pace. That was not shown.

## Fresh schedules

| schedules | at `54797c30` | at `b5214aba` |
| --- | --- | --- |
| 110 with a greedy producer, from 281000000 | 9 fail: six starts, a block, two means | 5 fail: three starts, the same two means |
| 500 at full size, from 282000000 | not run | 2 fail, at `ae999bdf`, which lacks the rest after refusals |
| 1,500 small ones, from 283100000 | not run | 2 fail |

The last four fail at `54797c30` too. So the aim of 5 in 7,500 is missed: these rates give about 10 for small schedules, and 30 at full size. Of the 500, 15 took over 6 s, 6 over 8 s and 3 over 9 s.
The rate at full size cannot be told from the earlier ones, which were 9 of one 500 and about 3 in 500 by the first table. One of the 110, 281001518f, is new.

| seed | what the trace shows |
| --- | --- |
| 282000117f | A joiner's only fast holder all but stops answering after about 25 MB, and the others have 20 Mbit/s and a greedy producer's pushes. It is 0.3 s late. |
| 282000298f | Two nodes. The producer's only peer had 3.5 Mbit/s, and for 7 s after that ends the producer still sends about 1.5. |
| 283101425 | A node that does not list a producer becomes unready 0.4 s late. [Since fixed](seeds-that-moved.md). |
| 283101444 | By its faults, a producer behind NAT is cut off with one reachable node. |

At `827926a4`, `fast-chain-faults` at 500 nodes has no late arrival on seed 9101, which had one. Its worst block's p95 is 0.61 s, and its upload 1.61. No change here aimed at that node, so take it for timing.
`long-partition` and `outages` keep every promise at 120 nodes, on seed 9301.

## What is left

| cause | seeds | why |
| --- | --- | --- |
| A greedy producer on 20 Mbit/s is the only holder of its burst when nodes start. | 142000628f, 270120448f, 281001518f | Its uplink is full, and in the first four fifths of its answers are first copies. A start has no proof by which to spare those blocks. |
| The fast holder goes away a second into the wait, and slow ones are left. | 280001041f, 280002186f | The checker goes by the holders at the wait's beginning. It was left as it is. |
| A downlink is slower than the chain. | 92000053f, 270120226f, 280004733f | See above. |
| A producer behind NAT is cut off with few nodes. | 270110742, 270120166f | By their faults, these are the deliberate case of receipts through one relay. |
| The relays' mean | 270120464f, 280004796f, 280000320f | In the first, one relay serves three members at beta 1. In the second, the producer pushes 2.7 copies to each of two members. The third has a quarter of its nodes mute at beta 1. All are in the push, and were not followed further. |
| 32 MiB from a producer with 20 Mbit/s | the wide 9508 | One copy needs 14.5 s on the wire, and took 17.5. The key's next two blocks wait for it. |

Nothing was tried for `shared-links` with a short queue, for the late node in `fast-chain-faults`, or for the rows on jitter and on real guards. No further mechanism of the pull or the link's estimate was switched off.

# Large votes

A model did all of this. Figures are simulated, on `larkspur`'s links and one seed each, unless they say otherwise.

**Problem.** A vote had to fit in a datagram. An ML-DSA-65 signature takes 3,309 bytes, and the CometBFT connector already cut long votes into up to 32 of ours.

## Where to join

| option | |
| --- | --- |
| Each part is a signed vote, joined at the reader | Not built. Relays need not wait. But a relay's judge would see parts, an outside signer would be called 29 times, and every count of losses would be in parts. |
| A signed list of the parts' hashes, and parts forwarded before the join | Not built. It adds a second signed form, and still relays what no judge has seen. |
| Join at each hop, and send the whole vote again after a loss | Computed: at 5% loss, 23% of the largest votes cross a hop. |
| Join at each hop, with parity | Not built. It pays on every link for the few that lose, and losses come in bursts of about three. |
| **Join at each hop, and ask the sender for a lost part** | Chosen. Tallies, the census, receipts, groups, judges and proofs did not change. |

We had expected that relays must forward before they join. They need not: the parts follow each other, so the wait is two more datagrams, or 0.4 ms at 50 Mbit/s, on a hop of tens of milliseconds.

Three things were decided by argument:

- A part names its vote by 16 bytes of the ID. With the short ID, a voter could find two votes with one name in 2³² steps, and have an honest relay send a mixture, which is a forgery.
- Parts of different peers are never mixed. That wastes a few, and keeps the blame for a forgery exact.
- A want for parts prolongs the handoff. An ack before the join would have been simpler, but a voter takes an ack to mean that its vote is out.

## Rounds

`rounds`, with the times 6 or 9 s and 12 or 15 s. The other 500 votes a second have 128 bytes, unless the row says both.

| nodes, voters | small: median, p95, s | 3,400 bytes | ratios |
| --- | --- | --- | --- |
| 300, 30 | 0.530, 0.570 | 0.550, 0.580 | 1.04, 1.02 |
| the same, both | | 0.567, 0.614 | 1.07, 1.08 |
| 2,000, 200, before the two changes below | 0.643, 0.689 | 0.708, 0.803 | 1.10, 1.17 |
| 2,000, 200, both, another seed | 0.648, 0.708 | 0.732, 0.984 | 1.13, 1.39 |
| 500, 200 | 0.602, 0.649 | 0.655, 0.776 | 1.09, 1.20 |
| 500, 500 | 0.769, 0.823 | 1.007, 1.089 | 1.31, 1.32 |
| 1,000, 1,000 | 0.798, 0.854 | 1.046, 1.572 | 1.31, **1.84** |

The last row has as many voters as `rounds` at its full 10,000 nodes, which we did not run. A voter must download 1,000 first votes and 667 second ones, 6.2 MB with headers, beside a block of 1.5 MB.
A tenth of the voters have 50 Mbit/s, where that takes 1.23 s. With 0.1 s until the block's first word, the p95 cannot be under 1.33 s, or 1.56 times that with small votes. Only aggregation would lower it.

## Asking for parts made an overload worse

100 nodes, 350 votes of 32 KiB a second. That is 92 Mbit/s, which nearly half of the downlinks cannot carry beside blocks. A downlink dropped parts, asked for them, and dropped those.

| | block p95, s | parts sent again, millions | dropped by downlinks, millions | delivered, % |
| --- | --- | --- | --- | --- |
| the same bytes in votes of 1 KB | 1.40 | | 0.45 | 89.6 |
| no wants while the votes that come fill the downlink | **7.01**, and promise 2 broken | 8.5 | 6.8 | 91.9 |
| nor while those in peers' tallies would | 2.80, and promise 2 broken | 3.0 | 2.3 | 89.8 |
| **wants for a tenth of the downlink, and neither of those** | 1.47 | 0.66 | 1.0 | 93.4 |
| for a twentieth | 1.34 | 0.34 | 0.81 | 92.2 |
| a tenth, and the sender slows its push by what it sends again | 1.52 | 0.66 | 0.99 | 93.2 |

The first design was a wrong guess: what comes can never show an excess that the link drops. We took a tenth, since a twentieth would cover only 7% of loss where votes take their whole share.

## Weight

A node takes large votes whatever its file says. Counted as one, they would let a listed voter send 32 times the bytes for which memory and shedding are sized.
So the capacity counts each started 1,024 bytes. The voter's own limit counts votes, since that is what an operator means by it.

| also by weight | without | with | |
| --- | --- | --- | --- |
| the express: 500 voters, median and p95, s | 0.937, 1.276 | 1.007, 1.089 | Taken. The express is not paced, and overflowed slow downlinks. Their drops fell from 366,000 to 4,500, and the votes' upload from 2.22 to 1.21. |
| the same with 200 voters | 0.656, 0.794 | 0.655, 0.776 | |
| the tick: 50 votes of 32 KiB a second at 5% loss, vote p95 and upload | 1.06 s, 1.53 | 1.04 s, 1.40 | Not taken: it would add a tick to a quiet chain's rounds. It was one line, which raised `busy` to the rate by weight. |

## Loss, hostile relays and earlier releases

| run | delivered, % | vote p95, s | upload |
| --- | --- | --- | --- |
| 200 nodes, 5% loss on every path, 500 votes of 3,400 bytes a second | 100 | 0.55 | 1.23 |
| the same with 50 of 32 KiB | 100 | 1.06 | 1.53 |
| `hostile-third`, 200 nodes, 128 bytes | 100 | 1.82 | 1.64 |
| the same with 3,400 | 100 | 2.40 | 1.30 |

Real: five nodes of this build and five of `977975b4` on one machine cast 2,162 small votes and 1,333 large ones. The new nodes delivered each once. Each old one counted exactly 1,333 as never having come, and dropped nothing else.
`test/record` passed three seeds with large votes and groups, and one with an upgrade. So did 320 fresh schedules with `-votes`, and 16 of combined features.
One of 12 with `-gathered` failed: in `681003vrlg` two voters refused 11 casts in under a second. Most clocks had jumped while 41 nodes were down, and all their live holders refused them, so size played no part.
Our guess was that the search missed a holder that would take them. Asking the latest taker first changed nothing, and the trace then showed that no holder was left to ask. It is a known issue, with a test of its own, since later timing hides the seed.

Small votes take the same ways as before: seed 125 below lost as many of them on both builds. Real: `BenchmarkLeaf` has a median of 1,467 ns a vote against 1,462, in five alternating runs that range from 1,156 to 1,581.

# Three things that were left of the groups

## Votes lost in a jam

With 30% loss and full uplinks, seed 125 lost 18 votes at one node. [The suspect](votes-groups-review.md#losses-on-full-uplinks) was right. A jam began there at 23.2 s, and made the node owed the slots of the last 5 s.
The lost votes were 5 to 7 s old. It counted them, peers showed them for 12 s more, and `seek` did nothing, since the node was not `joined`.
The same test made a second loss: a jam owes votes for a minute, and after that nothing was sought at all. Only a node that has been short of CPU for that minute now seeks none.

| | lost before | after |
| --- | --- | --- |
| seeds 101 to 132, summed over nodes | 42, and one seed over the limit | 5, at most 2 at a node |
| seeds 1 to 4, for 130 s in place of 30 | 13 | 0, measured before the exception for CPU was added |

We did not trace the last 5, of about 7.7 million deliveries.

## A storm that all read

`vote-storm`, 200 nodes, `--per-machine 20 --set warmup=6s --set drain=25s`. No run refused a cast. Promise 5 breaks by votes that the slowest machines have no time for.

| slowdown | block p95, s | vote p95, s | delivered, % | promise 5 |
| --- | --- | --- | --- | --- |
| 1.25 | 0.90 | 5.8 | 99.9999 | kept |
| 1.4 | 0.94 | 8.7 | 99.994 | kept |
| 1.55 | 1.05 | 13.7 | 99.67 | **broken** |

A node has a twentieth of two cores, or 100 ms a second. By the simulator's prices, on the median machine and before the slowdown, it needs about:

| | ms a second |
| --- | --- |
| verifying 5,000 votes, at 2.3 µs | 12 |
| receiving them in 910 datagrams, keeping and delivering them | 15 |
| the tunnel: 2 MB at 7 ms, and 80 packets at 140 µs | 25 |
| waking, sending, and the block | 13 |
| all | 65 |

At 1.55 that is 101 ms, and 140 on the slowest machine. There the last two rows alone take 82, and leave 18 for votes that need 58. So its backlog grows for as long as the storm lasts, and votes are dropped at 19 s.
Free signatures would leave it at 114. No order of work mends that: such a machine needs fewer nodes, or readers of fewer groups.

## A gatherer's handoffs

Voters twice refused casts in a storm of 10,000 nodes. A node had 8,192 places for handoffs that await acks, and its casts waited from 7,168 on, whoever's votes held them.
A gatherer had [4,200 among 2,000 nodes](votes-gather.md#a-gatherer-that-refused-its-own-casts), with about 18 cells. The 31 cells of 10,000 nodes make that 7,200.

With 700 nodes in one region, so that there is one gatherer, 10,000 small votes a second or 1,800 of 1 KB took over 8,000 places. Others' votes now have 32,768 places of their own, and never hold up a cast.
In the second run that took `drop_vote_no_delegate` from 2,305 to 711, and the votes' p95 from 0.57 to 0.54 s. No cast was refused on either build, so the cause at 10,000 nodes is inferred, and stays a known issue.

20,000 votes a second in 64 groups, two for each of 200 nodes, kept every promise: all were delivered, with a p95 of 0.49 s, and blocks had 0.40 s.
On the last build, with 400 nodes and another seed, all were delivered too, and those were 0.51 and 0.46 s.

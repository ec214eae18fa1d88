# The simulated targets at `ad5bfa0e`

Each change was measured by itself, mostly on a few hundred nodes, and often without votes. This page measures them together at `ad5bfa0e`, on seeds from 9101, which nothing was tuned on.
A cell lists one figure for each seed, and a target holds only if the worst meets it. A row with one seed is weaker evidence.
Runs have 2,000 nodes unless the row says otherwise. [Earlier figures](earlier-figures.md#the-main-scenarios) has the commands. Times are in seconds.

## Missed

| case | target | result | cause |
| --- | --- | --- | --- |
| Every scenario keeps every promise | no late arrival | `fast-chain-faults`: 3, and 4 at 1,000 nodes. `long-partition`: 17, 8, 0. `far-joiners`: 1, 0, 0. `machine-faults`: 10. | [Below](#late-arrivals). The other 43 files kept all five, most at 300 nodes. |
| `shared-links` with a queue of 100 ms: upload | 1.7 | 3.39, and promises 2 and 5 are broken | [It collapses](#a-short-queue-collapses-at-2000-nodes). |
| `vote-storm` on shared machines: block p95 | 1.5 | 3.655 | [The machines are full](#the-storm-at-2000-nodes). |
| `fast-chain-faults`, at 2,000; at 1,000 nodes: the slowest class's p99 | 0.75 | 0.789; 0.917 | DSL, whose restarted nodes [have a full downlink](return-to-a-full-link.md). The next class has 0.54; 0.68. |
| its upload | 1.55 | 1.66; 1.61 | The push is 1.57; 1.53, against 1.29 when all is calm. Catch-up adds 0.06. |
| its vote p95 | 0.65 | 0.57, which is met; 0.82 | At 1,000 nodes 22,985 votes had no echo. [A mute gatherer takes 1.1 s to find](votes-spot-checks.md). That this is the rest is inferred, not traced. |
| `fast-chain`: sends a node and second | 160 | 168 | Stripes are 71, votes 39, and Dones and Haves 22. |
| its vote p95 | 0.40 | 0.404 | Not traced. |
| `larkspur`: upload | 1.30 | 1.301, 1.293, 1.282 | On seed 9101 the push is 1.270, and control 0.030. |
| `hostile-third`: p95 | 0.8 | 0.906 | The first block after the nodes turn has 1.18 on seed 9101, and the later ones 0.64 to 0.77. The run has 8 of the file's 15 blocks, so that one weighs more. |
| `interrupted`: p95 | 2.2 | 2.361 | The two interrupted blocks take 2.49 and 2.33. Their producer is back after 1.1 and 1.4 s, polls its peers, and needs 0.92 s for an undisturbed push. |
| Blocks of 125 KB: upload; sends for a node and block | 1.45; 25 | 2.09; 63 of stripes and Dones, 90 in all | 62% of arrivals were topped up, after [the redirects that keep promise 4](small-block-push.md). |
| `shared-links`, 400 nodes: upload | 1.5 | 1.60, 1.58, 1.55 | The surplus stays while queues are under 200 ms, [which real machines need](first-block.md#real-machines-want-the-surplus). |
| The same with a queue of 100 ms, at 400 nodes | 1.7 | 2.05, 1.68, 1.90 | That queue drops, and never reaches 200 ms. On seed 9101 it draws 11 times the repeated shreds, and 6 times the top-ups. |
| `mempool` (free pools), half private: p95 | 0.35 | 0.380 | Distance, not the DSL line: cloud nodes have a p99 of 0.38 too. [An upload of 1.0 leaves few stripes to spare](known-transactions.md). |
| `streamed`, 6 MB: p95 | 0.35 | 0.399 | The last push, not the hints: 7 of 99,714 were incomplete on seed 9101, and cloud nodes have 0.368, as for a plain 1.5 MB (0.363). |
| `streamed`, 12 MB: p95 | 0.45 | 0.512 | Presumably the same, and [the parity and the save cannot begin before the seal](streamed-publish.md#not-built). |

## Met

| case | target | result |
| --- | --- | --- |
| `larkspur`: p99 | within 3% of `92772d5`: 0.466, 0.465, 0.454 | 0.471, 0.469, 0.457 |
| `shared-links`: p95; upload | 0.9; 1.5 | 0.850, 0.866, 0.862; 1.48, 1.49, 1.47 |
| The same at 400 nodes: p95 | 0.9 | 0.718, 0.775, 0.778 |
| `policed-producer`, 300 nodes: median; the producer's copies | 1.5; 2.5 | 0.869; 1.75 |
| `flow-caps`, 10 nodes: the same | 1.5; 2.5 | 1.000; 1.75 |
| `surge`, 8 nodes: the worst block | 4.5 | 2.93 |
| `fast-chain`: the slowest class's p99 | 0.50 | 0.485 |
| its upload | 1.30 | 1.300, with no margin: a run of 8 s has 1.303 |
| `rounds`: the median round | 0.60 | 0.549, 0.561, 0.551 |
| its sends a second | 25 more than `larkspur`: 51, 52, 49 | 63, 64, 62 |
| `rounds-free-riders`: a round's p95 | 0.9 | 0.792 |
| `vote-bursts`: sends a second | 90 | 49, or 70 if the drain's are charged to the slots |
| `vote-storm` on shared machines, 200 nodes: block p95 | 1.5 | 1.081, 1.158, 1.483 |
| its lost votes that were not counted, at 200; at 2,000 | 0 | 0, 0, 0; 0 |
| A return to `fast-chain` on DSL: missed blocks, Mbit/s | 13.1, for 59 minutes away | 14.3, 14.0, 15.6, after one minute away |
| `mempool` (free pools): p95; upload | 0.32; 0.6 | 0.286, 0.276, 0.250; 0.57, 0.57, 0.55 |
| with 6 MB (free pools) | 0.55; 0.6 | 0.524; 0.52 |
| half private (free pools): upload | 1.0 | 0.97 |
| with `surprise = 0.4` (free pools); with every node cold | 0.466, a tenth over a plain publish | 0.287; 0.446 |
| with rounds (free pools): the median round | 0.52 | 0.453 |
| `streamed`, 6 MB; 12 MB: upload | 1.55 | 1.46; 1.34 |

## Late arrivals

| scenario | who is late | cause |
| --- | --- | --- |
| `fast-chain-faults` | restarted DSL nodes | [The line has about 4 MB to spare in 10 s](return-to-a-full-link.md#the-roofline). |
| `long-partition`, 300 nodes | DSL nodes, at the heal | They lack what their line carries in 8 s, and [the first shred comes after up to 2 s](return-to-a-full-link.md#the-result). |
| `far-joiners`, 300 nodes | one joiner, by 0.08 s | Four round trips and the bytes take 10 s by themselves. |
| `machine-faults`, 1,000 nodes | nodes whose machine lost power | [Handshakes take its processors](restart-of-a-machine.md). The simulator charges twice what they now cost. |

## A short queue collapses at 2,000 nodes

The queue of 100 ms had been [tuned at 400 nodes](first-block.md). These runs have seed 9101.

| nodes | block p95 | upload | sends a node and second | broken promises |
| --- | --- | --- | --- | --- |
| 400 | 1.01 | 2.05 | 153 | none |
| 800 | 1.64 | 1.63 | 152 | none |
| 2,000 | not reached; the median is 5.3 | 3.39 | 1,059 | 2 and 5 |

A link carries 450 packets a second for each node. At 2,000 nodes the links drop 63% of what they are offered, against 12% at 400.
The blocks' medians are 3.6, 4.8, 5.5, 6.9 and 7.1 s, so it was not recovering. 304 arrivals were late, and 990 were lacking at the end. 0.14% of the votes were lost, and counted.

| sends a node and second | pings | pongs | handshakes | batches of votes | their handoffs | tallies | stripes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 400 nodes, with 170 peers each | 11 | 10 | 1 | 29 | 5 | 8 | 29 |
| 2,000, with 734 | 365 | 80 | 76 | 171 | 64 | 65 | 37 |

So pings, pongs and handshakes alone overfill the links. We infer a loop: loss makes a node doubt its peers, and the pings that test them cause more loss.
The waits allow for a queue's delay, and this queue has little. Untried: a budget for pings that shrinks when most peers go silent at once.
The lab of `92772d5` has no shared links, so there is no comparison. We had guessed that 400 nodes stood for 2,000, as we once did with the deep queue.

## The storm at 2,000 nodes

`--slowdown 1.55` was [fitted at 200 nodes](votes-storm.md#reproducing-it), where `92772d5` takes 4.780 s and loses 35% of the votes on seed 9101. It was not fitted again at 2,000, where it is the heavier load.

| seed 9101 | block p95 | votes lost | late arrivals | CPU busy, median | vote deliveries postponed | pings for each node |
| --- | --- | --- | --- | --- | --- | --- |
| 200 nodes | 1.08 | 0.45% | 0 | 84% | 3.4 million, with 18 due | 170 |
| 2,000 | 3.66 | 8.9% | 40 | 99.8% | 79 million, with 134 due | 610, in a shorter run |

Cloud nodes, which relay most, have a p99 of 16 s, and the other classes 4 to 5. Each block was faster than the last, from 4.5 s to 2.7.

## A head start under faults

One run each, with the keys of `mempool` (400 nodes, free pools) or `streamed` (300 nodes) set on the scenario. All kept every promise.

| p95; upload | with pools | streamed, 6 MB |
| --- | --- | --- |
| `dead-delegates` | 0.309; 0.66 | 0.376; 1.65 |
| `hostile-third` | 0.586; 0.80 | 0.675; 2.03 |

## What the length of a run changes

- **Sends a second are a mean over the drain too.** A short `fast-chain` reports 135, and the file as it stands 168. Only the latter is held against the target.
- **A short drain invents lost votes.** `big-blocks` lost two deliveries, uncounted, with its drain of 10 s, and none with 25 s.
- **The streamed rows begin with a streamed block.** With the file's warm-up the first is plain. At 12 MB and 300 nodes that left three arrivals late, which [is open](streamed-publish.md#what-failed).

## Not measured here

The backlog of small blocks, the whole absence of 59 minutes, a returning node's share of its spare downlink, and the targets for real processes.
Only `larkspur` and the storm at 200 nodes were run beside `92772d5`, so "no other scenario is over 5% slower" is unchecked.

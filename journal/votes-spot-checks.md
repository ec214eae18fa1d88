# Spot checks, and the nearest of a crew

**Problem.** In `fast-chain` the votes' p95 was 0.44 s, and in `fast-chain-faults` over 1.1 s. The aims were 0.40 and 0.65 s, with fewer sends.
Figures are simulated. Sends are those of votes, averaged over the drain too, so only runs of one length compare.

## Without faults

At 5,000 votes a second a last hop's crew has two or three members, and senders drew among them by uplink. And a member that got the short run at a burst's end waited a whole tick for more.

| 300 nodes, 4 s | vote p95 | sends |
| --- | --- | --- |
| before | 0.440 | 40.7 |
| the nearest member of the crew | 0.412 | 42.0 |
| a run is verified at once if 32 votes wait | 0.412 | 41.2 |
| **both** | **0.392** | **37.7** |
| and 0.6 of the tick on the last hop | 0.372 | 45.8 |

With 32, a stream of single datagrams took 0.14 allocations a vote, for its jobs. So it is 64.

With all of this page, at 200 nodes for 16 s on three seeds, the p95 went from 0.464, 0.416 and 0.420 s to 0.380, 0.384 and 0.388 s, and sends from 53.0 to 52.0 in the mean.
Blocks stayed within 1%. Runs of 4 s see one crew, and there blocks were 0 to 5% slower. One seed at 400 nodes gave 0.416 s, and one at 1,000 gave 0.400 s.

## With mute relays

We counted, for each second, the late deliveries and what mute nodes dropped. With free riders, a fifth of the deliveries were late for a whole term, and then few, and then a fifth again.
A mute winner of a last hop acks, and nothing ever told its senders. Second, one swallowed parcel made a voter send to every cell for 5 s, through delegates of which a fifth were mute.

| option | why, or why not |
| --- | --- |
| two relays on the last hop | Not built. It doubles the votes' bytes on a DSL line that is 64% full. |
| the relay sends its sender a copy | Not built. A free rider would send that one datagram. |
| a standby that waits for the first relay's run | Not built. It doubles the handoffs when all is well. |
| **the sender asks other members for samples** | It needs no new message, and costs under one send. |

A sender that has benched a winner sets `stand-in`. Otherwise the runner-up passes the votes back to that winner, in whom it still believes.

| `fast-chain-faults`, 160 nodes, 26 s | vote p95 on seeds 2, 3, 4 | sends |
| --- | --- | --- |
| no checks | 1.056, 0.448, 0.536 | 84, 72, 82 |
| checks, and gatherers are given up only after two have failed | 0.888, 0.452, 0.624 | 77, 67, 79 |
| **and terms of 16 s, not 4** | **0.492, 0.396, 0.432** | **73, 65, 76** |

We had expected the checks to be the gain. Alone they gain little: each new term brings new gatherers, which have to find the same mute relays again, and a mute gatherer still takes 1.1 s to find.
The longer term was not measured without them, where a mute winner would serve for 16 s.

**The aim is missed on a fresh seed.** At 300 nodes on seed 11 the p95 went from 1.248 to 0.728 s. In `rounds-free-riders` the ordinary votes' p95 is still 1.3 to 1.5 s at 1,000 and 2,000 nodes.
What is left is, we think, the mute gatherer.

## The price

- A crew's member carries its load for 16 s at a time.
- Earlier releases draw every 4 s, so a node keeps that term while most of its contacts are such. While a network is about half upgraded, nodes disagree, and more votes take a pass. That was not measured.
- In `home-only` at 2,000 votes a second and 120 nodes, the vote p95 on three seeds went from 0.58, 0.56 and 0.52 s to 0.65, 0.66 and 0.49 s. Blocks were the same. At 200 nodes votes were quicker and blocks 5% slower, on one seed.
- A lost handoff fails a check. So a benched relay keeps its score, and blocks still use it.

## The mute gatherer

A trace of late deliveries by second confirmed that guess. Each parcel waited 1.1 s for its own verdict. Then voters did without gatherers for 5 s, and a quarter of those deliveries were late too.
Now the search begins a tick sooner, takes one round, and decides on all that the gatherer has acked. The term without gatherers is deleted.

| `fast-chain-faults`, 200 nodes, 18 s, seeds 1 and 2 | vote p95 | sends |
| --- | --- | --- |
| before | 1.20, 1.09 | 87, 80 |
| the quicker verdict | 0.79, 0.78 | 88, 76 |
| and two delegates in each cell during that term | 0.74, 0.78 | 96, 86 |
| **the quicker verdict, and no such term** | **0.74, 0.54** | **79, 69** |

Over the whole 26 s, seeds 11 to 13 went from 0.57, 0.45 and 0.41 s to 0.54, 0.43 and 0.42 s. `hostile-third` at 200 nodes went from 1.31–1.68 s to 0.98–1.33 s on nine seeds, with the same blocks.
Smaller crews, quick acks from strangers and a preference for proven relays gained nothing. We had built them against a delay that was not there: the trace took restarted nodes' old votes for late ones.

# A cell has as many contacts as its work needs

Figures are simulated, and each is one run. Models wrote the code, the prototype and this page.

## The problem

At 1,000 nodes a node held 400 sessions, and the fastest 950. Each costs a handshake at every restart of either end, a ping for every change of
a claim, and a keepalive behind NAT. About 85 are the neighbourhood and its sibling, which is the floor. The rest were 12 contacts in each of 20 cells,
and as many that others had opened. Yet few nodes ever hand a cell anything: over half of larkspur's are behind NAT or on slow links.

## What was tried

`larkspur` at 1,000 nodes without votes. The first two rows are a prototype's, on two other seeds, where the release had 398 sessions and a p95 of 0.394 and 0.402 s.

| contacts in a cell | mean sessions | most | p50, p95 in s |
| --- | --- | --- | --- |
| Three | 185, 189 | 720, 691 | p95 0.419, 0.414 |
| Three, and twelve for ten minutes after a node has routed | 208, 218 | 785, 759 | p95 0.411, 0.410 |
| The release, on seed 501 | 403 | 952 | 0.303, 0.417 |
| Two, one of them drawn whatever its uplink, and more by use | 164 | 428 | 0.371, 0.461 |
| One, 3.3 more for each time the neighbours' mean uplink, and more by use | 182 | 663 | 0.317, 0.440 |

**Use alone comes too late.** A delegate needs its choice at its first stripe, and producers take turns. With three contacts or fewer the weights do not
count at all, since no delegate may get over 1/beta of the stripes. Redirects rose from 1,520 to 10,136. So a node goes by the work that it can *expect*.
Delegates are drawn by uplink, so that is its uplink over its neighbours' mean. Whatever the links are, this averages 1, which bounds the network's sessions.

At 600 nodes, with 15 blocks:

| | mean sessions | p50, p95 in s |
| --- | --- | --- |
| Full cells | 271 | 0.279, 0.425 |
| One, and 3.3 for each mean uplink | 132 | 0.291, 0.429 |
| 6 for each | 143 | 0.284, 0.422 |
| 3.3, and four times the growth by use | 155 | 0.281, 0.422 |
| 3.3, and two at least | 154 | 0.287, 0.427 |

**A wrong guess: only the fastest matter.** We then made the places grow with the square of the uplink. That was worse under faults, when the middling nodes
become the delegates. The blocks' p95 and the worst block's, at 400 nodes without votes, on seeds 601 and 602:

| | a fifth crash and a fifth go mute, on the fast chain | the fastest class and 18% of the rest go mute |
| --- | --- | --- |
| Full cells | 0.67, 1.02 and 0.55, 0.66 | 1.18, 1.31 and 1.35, 1.48 |
| By the square | 0.70, 0.94 and 0.80, 1.21 | 1.26, 1.61 and 1.49, 1.78 |
| **100 places for each mean uplink, over all cells** | 0.63, 0.78 and 0.55, 0.73 | 1.29, 1.52 and 1.22, 1.33 |
| 200 | 0.59, 0.97 and 0.56, 0.74 | 1.22, 1.51 and 1.30, 1.57 |

The last two rows also weigh each neighbour's uplink by its score, so the next class grows its cells when the fastest fails. That was not measured by itself.
Places for the whole table, and not for each cell, let a small network keep fuller cells at the same cost.

**Claims are too quick to build a table on.** On full links the fastest nodes cut their claims, the middling ones became the fastest, and all chose anew: 5.6 handshake
packets a node and second, just when links were full. The table now goes by the highest claim of the last minute or so. See [one budget](one-budget.md).

## The cap

We first planned to close the sessions beyond a cap. But the host cannot know which guest has no other choice: where nearly all nodes are behind NAT, every
reachable node is over any cap. So it only tells the surplus guests that it is crowded, and each moves once it has a better contact. A node of `977975b4` reads that flag as a
tenth of the weight for a new contact, and keeps an old one. Against callers that ignore it, the limit is still 2,048.

## What thin tables change elsewhere

A draw from the whole table is now mostly of neighbours. We suspected that of [late votes](one-budget.md#a-test-that-moved), and drew polls evenly over the ID space
([patch](alternatives/sample-over-the-network.patch)). It did not help: 5 of 12 seeds failed, against 2. The pull's far seeks have the same bias, and were not tried.

A thin cell must still be searched in full once. Those addresses are what a node calls when a partition takes all its contacts.

## The result

`larkspur` at 1,000 nodes without votes, on fresh seeds, against the same build with full cells. Each entry is the mean sessions, and the p50 and p95 in seconds.

| seed | full cells | thin | **thin, with up to four places for near relays** |
| --- | --- | --- | --- |
| 701 | 394; 0.314, 0.428 | 202; 0.324, 0.418 | 199; 0.309, 0.422 |
| 702 | 395; 0.296, 0.391 | 202; 0.319, 0.402 | 199; 0.307, 0.393 |
| 703 | not run | 204; 0.347, 0.460 | not run |

A full cell has near relays by chance, and a thin one has to seek them. With them it is 5 ms faster at the median on one seed, and 11 ms slower on the other. The busiest node has 590 sessions, from 940 to 980.
With votes, an earlier build had 199 sessions on average.

**10,000 nodes were not measured.** The run outgrew its 15 GB and was stopped. By arithmetic the mean is about 200 before any growth by use, of which 59 are the neighbourhood and its sibling.
The faults above were run at 400 nodes, and before the near relays. `larkspur` at 500 nodes with a mean stay of one minute and a tenth of the votes had no late arrival, on seeds 511 and 702.

**An idle node gains nothing in a small network.** 40 real nodes took 1.84 ms of CPU and 19.8 context switches each a second, against the release's 1.71 and 19.3, and sent 651 bytes against 662.
That is one run, with both on one core. The event loop wakes about 14 times a second, mostly for the polls of heads and votes, and pings are about two of those. At 1,000 simulated nodes,
pings that leave alone fell from 1.7 to 0.7 a second. The next step is one poll for both heads and votes.

# Topics

## The problem

Under CometBFT, all 502 transactions of an unlisted node were refused: only listed keys could send anything. The aim was 2,000 messages of 250 bytes a second to
99.9% of 200 subscribers within 2 s, with an upload of 1.4 and 100 more sends a node and second, and no harm to blocks, votes or quiet posters.

Figures are real, from `go run ./bench/topics`, with 40 processes on four cores of a busy machine, behind 100 Mbit/s and 80 ms round trips. "The mix" is
`-links scenarios/larkspur.toml`. Each is one run, and runs on the mix differ a lot with where the posters fall.

## The roofline

- **Bytes.** A message, 3 bytes of frame and about five offers of 8, times 1.10 for QUIC and the session, are an upload of 1.29. Measured: 1.28 to 1.31.
- **Sends.** That is 500 packets a second, and 14 fit a run at 100 Mbit/s, so 36 sends. Every write on a link is one more at most.
- **Time.** A hop is an offer, an answer and a body: 120 ms if nothing waits. With eight links and 67 writes a second, a link writes every 120 ms, and a hop takes 220 ms at best.

## Pulling, and no tree

An earlier model of 10,000 nodes gave a tree an upload of 1.0 and a p95 of 0.45 s, but one mempool that refuses a message cuts off up to a sixteenth of the network.
Pushing to eight peers cost 6.7. Pulling cost 1.16 and 1.7 s. Only pulling was built.

## Sends against time

| change, each on top of the last | p50/p95/p99.9, s | more sends | upload | most links |
| --- | --- | --- | --- | --- |
| A write every 12 ms, and packets held until 5 ms after it begins | 0.79/1.20/1.48 | 204 | 1.28 | 27 |
| A young topic replaces its links sooner | 0.61/0.89/1.13 | 205 | 1.36 | 13 |
| Packets stay corked through the write, and links are replaced half as often | 0.59/0.85/1.06 | 120 | 1.32 | 14 |
| A write every 15 ms (with a cork of 100 ms) | 0.66/0.96/1.36 | 102 | 1.31 | 14 |
| The window follows the delay | 0.65/0.99/1.44 | 101 | 1.32 | 13 |
| The ends of a link write in turn | 0.54/0.77/0.99 | 95 | 1.30 | 13 |

- quic-go paces all but the first ten packets of a write, so each of the others was a send until the cork covered them.
- Two guesses were wrong. Longer runs under a low grant in the tunnel left the sends at 120, and so did a cork of 100 ms in place of 40. Neither was kept.
- With free-running turns, an answer mostly just misses the offerer's next write, and a hop takes 300 ms. Waiting for the reply puts the two ends in step.
- The window gains nothing on even links. On one seed of the mix, a fixed 512 KiB gave 1.33/2.93/6.31 s and 26,713 duplicates, and the adaptive one 1.03/2.47/3.48 s and 9,503.
- Every search asks the same eight holders, and listed them among the other 24 that it asks. By arithmetic they would have got a quarter of all links. They now come last.

## Loud and quiet posters

Fair queueing among links helps only at the first hop: after that, quiet and loud messages share each link. Queues for each poster need a name in every message, and names are free.
So a message carries how loud its poster was, in three bits of a frame's first byte, and every queue serves the quietest first.

| ten quiet messages a second, `-size 1000` | alone | `-loud 2` |
| --- | --- | --- |
| 16 nodes | 0.31/0.54/0.69 | 0.33/0.53/0.70 |
| 24 nodes of the mix | 0.51/0.81/1.16 | 0.46/0.96/1.97 |

None was lost. On slow links a quiet message still waits behind what QUIC has taken already. A stream for each rank would help, and was not tried.
The first test of this passed without ranks, because equal links pace the loud posters to what all nodes can take. With slow nodes beside fast posters, quiet messages take over 1.8 s without ranks, and under 1 s with them.

## 200 subscribers

| run | came | within 2 s | p50/p95/p99.9, s | upload | more sends |
| --- | --- | --- | --- | --- | --- |
| first | 100% | 95.6% | 0.93/1.95/2.78 | 1.31 | 91 |
| second | 100% | 98.7% | 1.00/1.74/2.42 | 1.31 | 92 |

**The time was missed in both.** Simulations filled the 32 cores meanwhile, and in the second run a node's worst wait for a processor was 96 ms on average. In its last seven seconds
every message reached every node within 1.6 s. That points to the machine, and does not prove it: the links are also still being evened out in the first seconds. 90 nodes at 100 messages a second took 0.59/0.79/0.95 s.

Upload and sends are means. The busiest node had about 4 and 250, since a poster sends its own messages to nearly all its peers.

| other runs | came | within 2 s | p50/p95/p99.9, s | upload | more sends |
| --- | --- | --- | --- | --- | --- |
| 30 nodes, `-blocks 1500000` | 100% | 100% | 0.53/0.86/1.29 | 1.28 | 99 |
| 40 nodes of the mix, with NAT | 99.995% | 97.5% | 0.86/1.73/5.28 | 1.32 | 158 |

The mix misses time and sends. A run lasts 2 ms, which is three packets at 20 Mbit/s, and longer ones would hold up votes. A DSL line 200 ms from its peers is granted 5 Mbit/s, about what the topic needs.
The 5 s in that run's tail came on fibre links, and were not traced.

## Blocks and votes beside it

`go run ./bench/streams`, p95 in ms of two runs. The last row has `-size 1000 -slots 5`, once.

| the home node | no load | download | upload | flood of streams | full topic | flood of a topic |
| --- | --- | --- | --- | --- | --- | --- |
| blocks to it | 335, 342 | 350, 370 | 336, 341 | 364, 357 | 370, 368 | 365, 368 |
| blocks from it | 763, 767 | 766, 780 | 772, 778 | 779, 784 | 798, 792 | 774, 778 |
| votes to it | 124, 124 | 126, 125 | 124, 123 | 124, 125 | 119, 122 | 126, 126 |
| votes from it | 51, 49 | 52, 50 | 54, 49 | 51, 52 | 44, 42 | 44, 42 |
| resident at the load's end, MB | 79, 74 | 73, 75 | 74, 76 | 136, 134 | 178, 160 | 154, 152 |
| votes beside small blocks, the slower way | 32 | 32 | 33 | 33 | 33 | 32 |

In an earlier form of the flood, the flooders also subscribed, and so relayed each other's posts on two shared cores. Votes from the home node then took 91 ms against 54. With no load that figure has been from 51 to 93, so the cause is open.
Blocks of 1 KB took 35 ms at the median with no load and 56 under every load, but 56 to 60 at p95 throughout, of five each.

A home node that posts as fast as it may gets out 1.1 Mbit/s, since it sends eight copies, and meanwhile takes in only 1.2, since its answers wait behind them.

## Neighbours that pass nothing on

With the judges of 14 of 21 real subscribers dead, the other seven missed up to 197 of 453 messages. A link held its place whatever its peer did, so the sound nodes fell into islands.
Now a dialed link counts only while its peer reports that it accepts messages. In one run of the same case the seven missed none, in either phase.

These were weighed, and not built:

- Judging a link by its offers needs no new frame, but nothing is offered back to a message's source, so every neighbour of a lone poster would look dead.
- A node that unsubscribes when its judge fails covers one cause, and not a judge that rejects all or a process that hangs.
- Changing links whenever nothing comes would cost every quiet topic.

The missing report covers any cause, but only a node with something to offer notices it. Failing also tells a node that hears nothing.
Eight sound nodes among 200 dead ones found each other in 18 of 18 runs in virtual time.

The price: on a topic where nothing else is accepted, a poster of junk tries four more judges about every 2 s, for the 10 s that it offers it.

| calm, `-nodes 24`, two alternating runs | p95, s | upload | more sends |
| --- | --- | --- | --- |
| without reports | 0.68, 0.75 | 1.27, 1.27 | 97, 102 |
| with them | 0.71, 0.71 | 1.27, 1.27 | 100, 97 |

On a sparse topic a report can need a write of its own. That was not measured.

## Posting and closing at once

`TestANodeThatPostsAndClosesAtOnceIsHeard` failed once on a busy machine. With 60 copies at a time on four cores, under `-race`, 104 of 186 lost a post. With 8 or 18 at a time none did.
The guess was a search that finds nobody and is repeated too late, but only one trace began so. The search, the dial and the transfer shared Close's 2 s, which cut off whichever was running.

Close now waits for up to 10 s while a post is unsent or may still be unread. Then none of 120 lost one, at 60 at a time. Other links still get 2 s, or one dead neighbour would hold up every stop.
A first version gave up after 2 s unless a search, a dial or a link was there, and also lost none of 120. But a search does not ask a peer that has just been silent, so an empty one proves nothing.
The price is that a node whose posts have no subscriber takes 10 s to close.

The first failure left no trace, and its nodes started faster than these, so it may have had another cause. 2,556 runs of the first version without `-race` showed none, and no Close over 0.9 s.

## Not done

- A post counts as sent once it is written. If its only link ends before the peer has read it, a closing node loses it and does not count that.
- A node with nothing to offer, whose neighbours all reject everything, waits until it is dialed or replaces a link. False reports are believed.
- A new link is offered the last 10 s, which costs up to 160 KB each way at this load.
- A node that falls behind does not dial more peers.
- Each topic has its own turns, so sends add up over busy topics.

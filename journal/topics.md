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

## Receipts for posts

A post counted as sent once it was written. If its only link ended before the peer had read it, a closing node lost it and counted nothing. A link that swallows one write showed that.

| how a poster learns that a post was read | verdict |
| --- | --- |
| The peer's clean end of the link | It comes only at Close, and a peer aborts its end for any reason. Not built. |
| Offer it again behind the body | No new frame. But it waits behind other offers for the peer's window, and shows which messages are the node's own. Not built. |
| A report of the verdict | Junk or a slow judge would fill the poster's queue. Not built. |
| **A count of the bodies read, piggybacked** | Chosen. It takes three to five bytes, and replaces Close's guess at who may still be reading. |

Two more holes turned up while writing it. A post that went round again after 10 s could be offered ahead of its own body, and the peer's "no" would then count as having it.
And a subscriber that closed first took its receipt with it, so the poster waited 10 s for nothing. Each has a test.

`larkcast node` logs the posts that have no receipt and still exits 0, as it does for votes. The last node of a network would otherwise often fail to stop cleanly.
A receipt does not say that the peer will live to pass the post on. Nothing that it sends could.

## Neighbours that look like a quiet topic

A subscriber whose neighbours reject or withhold everything receives the same bytes as one on a quiet topic. No rule about its links can tell the two apart, so it has to ask somebody else.
That had been turned down above for its cost, which had not been measured.

| option | verdict |
| --- | --- |
| A judge that only rejects reports Failing | One poster of junk would make all sound nodes of a quiet topic look failing, and liars would get their places. Not built. |
| Rotate only while nothing comes | A liar stops that with a message of its own now and then. Not built. |
| Rotate every 3 s, with a search each time | Among 10,000 subscribers, each of the eight holders would be asked 3,000 times a second. Not built. |
| Offer messages for longer on a quiet topic | A chain of three late takers would outlast the two minutes of memory, and a message could circle for good. Not built. |
| **One of the four links moves among spares, unless the topic is busy** | Chosen. |

In virtual time, the sound subscribers posted 12 messages in each of 20 runs. The table has the share that came to the other sound ones. Links are random, and the last two columns differ by several points between runs.

| sound, and others | 7, 14 liars | 8, 40 liars | 7, 14 that reject | 8, 40 that reject | 8, 200 liars | 8, 200 that reject |
| --- | --- | --- | --- | --- | --- | --- |
| no scout | 94.6% | 41% | 100% | 99.8% | 5% | 69% |
| a scout | 99.6% | 90% | 100% | 99.9% | 19% | 67% |
| which displaces a mute link before the last scout | 100% | 87% | 100% | 99.9% | 19% | 60% |
| **the second row, with spares strictly in turn** | 99.9% | 90% | 100% | 99.9% | 16% | 62% |

I had expected a gain among rejecting judges too. There is none, and perhaps a small loss: a holder finds its links mute, and already searches faster than a scout moves.
The gain there is for a node that nobody can dial, which `TestASubscriberLooksPastNeighboursThatWithholdAll` has. That test failed once, since a replaced peer could keep an early place among the spares. With the last row it passed 200 times.

| real, 24 nodes on three cores of a busy machine, two alternating runs | p95, s | upload | more sends |
| --- | --- | --- | --- |
| 2,000 messages a second, before | 0.71, 0.67 | 1.27, 1.26 | 102, 101 |
| with receipts and the scout | 0.65, 0.70 | 1.27, 1.27 | 97, 97 |
| `-rate 20`, before | 0.65, 0.61 | 3.65, 3.64 | 58, 57 |
| with both | 0.63, 0.63 | 4.24, 4.20 | 59, 57 |
| 40 nodes of the mix at `-rate 100`, before | 0.95, 0.99 | 1.82, 1.82 | 60, 62 |
| with both | 0.94, 0.94 | 2.09, 2.10 | 63, 61 |
| 12 nodes, `-rate 10 -size 1000 -loud 2`, before | 0.52, 0.51 | 1.02, 1.07 | 541, 703 |
| with both | 0.54, 0.50 | 0.99, 0.99 | 859, 878 |

At the high rate the scout rests, so that pair shows mostly the receipts. The busiest node's upload there was 8.9 and 7.6, against 6.2 and 6.8. It is a poster's, and the rise was not traced.
I expected receipts to slow loud posters. They got 60,000 and 63,000 posts out, against 45,000 and 42,000, which is not traced either. Every measured message came.
Twenty idle subscribers sent 10.8 KB a second each in place of 9.0, and took 0.6% of a core in place of 0.4%, in one run.

**What remains.** A node that tries *k* subscribers while a message is offered cannot tell *k* withholders from a quiet topic, so it can neither get the message nor count it.
Only a link to every subscriber would be sure, which does not fit a large topic, and keys are free. That much is beyond any fix. The odds are not: a faster scout buys better ones for more handshakes.

## Not done

- A new link is offered the last 10 s, which costs up to 160 KB each way at this load.
- A node that falls behind does not dial more peers.
- Each topic has its own turns, so sends add up over busy topics.

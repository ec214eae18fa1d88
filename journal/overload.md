# Level goodput under overload

Offered more than its processors carry, a network delivered less and less, and then went unready. [The earlier window](publish-window.md) saw only queues on links, and only of 500 KB or more.
Models wrote and measured all of this. The code is `bulk/window/flight.go`, `striped/reserve.go` and `publish/admit.go`.

## The method

`bench/overload` offers real nodes blocks at a fixed rate over HTTP, never repeats a refused one, casts 500 votes a second, and checks every stream against the answers.
A block counts once every node has it. *Small* is 16 nodes with 64 keys each and blocks of 2 KB. *Crowded* is those and the generator on four cores of a machine with a load of 50 to 110, one run each.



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
- **A minority cannot shut it,** and so is not protected by it. Of equal nodes, the one with the busiest keys can fall behind while the middle keeps up. It has only its larger batches, and the relaying that moves away from it.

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



# Making overload reach the caller

A node measures how long blocks queue on their way to it. That one figure stops the push from repairing what is merely waiting,
and tells producers when to hold their drafts. The code is `bulk/striped/queue.go` and `bulk/window`.

## The problem

A draft waited only for its own node's uplink. When several producers together published more than the network carries, almost every publish was accepted,
and delivery collapsed for all of them. Two loads show it, on eight nodes at 100 Mbit/s with four uneven producers and blocks of 1.5 MB:

- **Surge:** 55% of a link, doubled for 6 s. The aim is that no block takes over 4.5 s from its call. It took 10 to 24 s.
- **Overload:** a lasting 120%. The aim is that callers get `busy`, while blocks fill 70% of the links.

No partition, slow node or hostile minority may throttle a producer.

## The roofline

A node that produces nothing must receive every block. Packet headers and proofs add 9%, so 98 Mbit/s carry blocks at 90% of the link at most.
A push with a surplus of a fifth leaves 75%, unless Done withdraws the surplus in time.

At a capacity of C per cent, the surge leaves a backlog of 6 × (108 − C) / C seconds: 1.2 s at 90, 2.1 s at 80 and 3.3 s at 70. That is for one queue in order of the calls.
If the producers share the network equally, the busiest has all of the backlog, and waits about 1.6 times as long.

## Where the bytes went

Simulated, in block sizes for each receiver. Each stripe was classed as it left.

| | at 55% | the surge | the surge, now |
| --- | --- | --- | --- |
| stripes, the first time that the receiver was sent them | 1.29 | 1.07 | 1.22 |
| the same stripe to the same node again | 0 | 0.24 | 0 |
| pulled | 0 | 0.22 | 0.01 |
| all, on the wire | 1.41 | 1.65 | 1.35 |
| packets lost in downlinks | 0 | 9% | 5% |
| stripes that audits found undelivered | 0 | 6,766 | 0 |
| delegates blamed | 1 | 1,902 | 0 |

No delegate had failed. Each block's clocks ran as if it had the links alone, so a block that waited behind others was audited, rerouted, topped up and pulled.
False blame also took honest relays out of use: on real nodes one sent a third of what the others did.

Each suspect was switched off, with no window. One seed of the surge:

| | slowest block | on the wire |
| --- | --- | --- |
| as it was | 14.3 s | 1.65 |
| handoffs behind the leaves of older blocks | 11.6 s | 1.56 |
| no audits | 10.9 s | 1.47 |
| no top-up or pull while older blocks arrive | 14.2 s | 1.67 |
| **both of those** | **3.6 s** | 1.49 |
| both, and handoffs behind older leaves | 4.2 s | 1.51 |
| the last, with no ack timeouts or redirects | 3.8 s | 1.51 |
| and one pace for each member across all blocks | 4.2 s | 1.52 |
| that pace, with time for the whole surplus | 5.1 s | 1.38 |

## The design

1. **A block waits its turn.** Every 60 ms a node looks whether earlier blocks have arrived at a quarter of the pace that the links allow. If so,
   the later ones' clocks for top-up and pull stand still, for 3 s at most. The longest such wait is the node's *queueing delay*.
2. **Witnesses report that delay.** If most of them have one, an audit blames nobody, and is repeated later.
3. **A producer polls** its 64 nearest reachable contacts with the same message, while it has 500 KB that may be queued. It takes the delay that most of
   the network reports at least. Silent and remembered nodes count as none.
4. **What it has pushed within that delay is taken to be in the queue.** That may be 500 KB more than it pushes in half a second, on average. Otherwise drafts wait,
   and their patience or the full queue gives `busy`. This is FAST TCP's rule. It needs no estimate of an unloaded round trip, and no receipts.
5. A producer under half of an equal share is never held. Otherwise one that ignores its window could push the others down to a block in 3 s.
6. A producer whose own queue is 250 ms long sends no spare stripes.

What each step gained, simulated, on two or three seeds:

| | surge: slowest | overload: share of a link | overload: slowest once accepted |
| --- | --- | --- | --- |
| before | 14.3 to 15.9 s | 69 to 71% | never came |
| 1, and 2 for witnesses that still lack the block | 5.6 to 6.3 s | 77 to 81% | 23 to 26 s |
| and the window, with 1 MB in place of 500 KB | 4.8 to 5.5 s | 76 to 79% | 3.5 to 3.7 s |
| and 5, 6 and 500 KB | 4.1 to 4.9 s | 75 to 77% | 3.1 to 3.8 s |
| and 2 for witnesses that are done, too | 3.4 to 4.2 s | 80 to 82% | 2.2 to 2.6 s |

The last step mattered since Done withdraws the stripes that the busiest relays still hold, which looked like their failure.

### One node left behind

Single nodes still fell 7 to 15 s behind in some runs. A node whose repair of one block took over a second turned away the pushes of all later ones. Pulls yield to pushes
on its peers' full uplinks, so each of those took over a second too, and it never caught up. It now turns pushes away only if the block needs its downlink for 250 ms more.

| simulated: slowest block once accepted | before | after |
| --- | --- | --- |
| overload, three seeds | 2.1, 4.1, 7.1 s | 2.1, 4.1, 3.3 s |
| overload with blocks of 100 KB | 15.4 s | 1.7 s |

Of 150 full-size fault schedules, one that had passed then failed: a node on a cable link was ready 0.9 s late.

### Real nodes

On shaped links, on a busy machine, the surge's slowest block took 3.3, 3.6 and 4.2 s. Under overload 58 calls of 398 got `busy`, and none got `pending`. Blocks took 79% of a link,
and the busiest node 332 MB. The busiest producer's calls waited for up to 23 s, behind its 64 MiB of drafts.

## What lost

- **Oldest block first for handoffs too.** It was the first guess, and helps alone. Beside the window it was worse: 5.0 to 9.0 s for the surge, and one node
  22 s late under overload. A handoff that goes ahead shows a block to all nodes at once. So they agree on the order, and see the whole queue.
  Leaves, which are five sixths of the bytes, already went oldest first.
- **One pace for each member across all blocks.** It was the second guess. Loss stayed at 7 to 11%, and the surge at 5.1 to 5.9 s, with three ways to count a block's time
  and with bursts of 200 KB. A pace slow enough to halve the loss left a third of each block to the pull.
- **A target of 1 s** in place of 500 ms: 5.9 to 6.1 s for the surge. Queues then pass the second at which a node turns pushes away. With 250 ms little changed.
- **Rates averaged over 2 s,** with 300 KB and 750 ms: a good surge, but one overload carried only 64%.
- **A window clocked by confirmations,** in [`publish-window.patch`](alternatives/publish-window.patch). It held a draft while more bytes were unconfirmed than had been confirmed
  in a block's unloaded time and 700 ms, once most of eight polled contacts lacked a block. Real nodes reached 5.9 s and 69.7%, and single nodes lacked a block for 24 s.
  It follows the replicas that confirm first, does nothing where no confirmations are asked for, and left the false repairs alone. A leaner push did not help it.
- **Half of the downlink for a live block's repair,** in place of a tenth, in [`repair-keeps-half.patch`](alternatives/repair-keeps-half.patch). In its first form it cut the slowest block of six overloads
  from 3.3 to 15.9 s down to 2.2 to 2.7 s. But each of two narrower forms made a slow link late in a fault schedule that had passed, and the rule above gives most of the gain.
- **Advice of 1.2 at most, or no top-ups, while blocks queue.** The first raised small blocks from 62 to 72% of a link. Both left more to the pull, and some nodes 8 to 21 s behind.
  They were measured before the rule above, and are worth trying again.
- **The node's own queue as the signal** was not run: a producer on a slow downlink would hold back blocks that the network can carry.

## The uplink in a partition

Cut off with slow nodes, a producer held its drafts after 3 to 12 s, by the older rule that they wait for a busy uplink. Its estimate of the uplink had fallen from 98 to 5 Mbit/s,
the rate of the only peers that answered. That rule now applies only while the node and those that answer it are most of the network. The bound of 48 MiB on unsent bytes stays.

## Limits

- Small blocks miss the aim of 70%: simulated, those of 100 KB fill 61% of a link, and those of 300 KB 69%.
- The majority sets the pace. On 60 nodes of the reference network, offered 200 Mbit/s, a quarter of the arrivals took over 8 s: the slow links cannot carry what the others do.
- Nodes of `92772d5` report no delay, so there is no backpressure until most nodes are upgraded.
- Each producer may always have one block in the queue. With very many producers that is no limit, so they now [keep to shares](bugs/many-producers-jam-the-network.md).
- Blocks that arrive one after another show no queue, however slow the network is.

# Making overload reach the caller

Not solved. A window on publishes was built and measured, and is not in the product. Its code and tests are in
[`publish-window.patch`](alternatives/publish-window.patch).

## The problem

A draft waits only for its own node's uplink. When several producers together publish more than the network carries, almost every publish is accepted,
and delivery falls behind for all of them. Two loads show it, on eight nodes at 100 Mbit/s with four uneven producers and blocks of 1.5 MB:

- **Surge:** 55% of a link, doubled for 6 s. The aim is that no block takes over 4.5 s from its call.
- **Overload:** a lasting 120%. The aim is that callers get `busy`, while blocks fill 70% of the links.

No partition, slow node or hostile minority may throttle a producer.

## The design

1. A pushed block is in flight until it is confirmed, or for 10 s.
2. It is allowed as long as one of its size took alone, plus 700 ms. A fixed time would throttle a network that is merely far apart.
3. If a draft finds an older block in flight, the node polls eight contacts with the existing Seek. The network is congested if most of them,
   and at least two, offer part of the block and lack the rest. Silence counts for nothing.
4. While it is congested, the bytes in flight stay within those that were confirmed in the allowed time. Drafts wait, and their patience or the full queue gives `busy`.
5. Congestion ends after 3 s without such a poll or a confirmation that found drafts waiting.

Two simpler signals were rejected without a run. Missing receipts alone look the same in a partition. The node's own backlog of blocks would let another producer throttle it.

## Results

Real nodes on shaped links, one run each:

| | without | with the window |
| --- | --- | --- |
| surge: the slowest block | 19.6 s | 5.9 s |
| overload: answers of `pending` after 30 s | 238 | 0 |
| overload: answers of `busy` | 4 | 63 |
| overload: median from call to delivery | 34 s | 8.1 s |
| overload: blocks delivered while the load lasted | not measured | 69.7% of a link |

Simulated, one seed, with queues of 40 ms and 20 s of overload. The changes to the push applied while the blocks of the last 2 s filled over 30% of a node's downlink.

| | surge: slowest | overload: share of a link | overload: slowest once accepted |
| --- | --- | --- | --- |
| no window | 12.9 s | not measured | still missing after 27 s |
| the window | 7.8 s | 64.4% | 23.7 s |
| with 300 ms in place of 700 | 7.8 s | 63.8% | 6.1 s |
| with no top-ups or raised advice | 8.5 s | 61.2% | 17.0 s |
| with advice of 1.02 in place of 1.2 | 7.7 s | 63.1% | 24.3 s |
| with no spare stripes | 7.4 s | 65.5% | 6.5 s |
| with no spare stripes, top-ups or raised advice | 11.3 s | 61.0% | 9.9 s |
| with no spare stripes, and 300 ms more before a pull | 8.0 s | 63.8% | 6.3 s |
| with no spare stripes, advice of 1.02, and 400 ms | 7.6 s | 62.8% | 4.8 s |

The last column is mostly chance: the window alone gave 7.3 s on a second seed.

## Why it is not in the product

- **It misses both aims.** It ends the collapse, but the push wastes too much. In the simulated overload a node sent about 1.5 times the blocks' bytes.
  The wrong guess was that a leaner push would win that back: asking for 1.02 block sizes left the live bytes as they were. Where they go was not traced.
  Pushes from several producers are each paced as if they had the downlink alone, so loss and reroutes are the first suspect.
- **Single nodes still starve.** The window follows the replicas that confirm first. Other nodes lacked a block for up to 24 s.
- **A partition can throttle.** Cut off with two nodes of 5 Mbit/s, a producer took the network for congested after 1.5 s, since polls skip suspects.
  Counting the whole table put that off to 12.5 s, probably until the table had dropped the others. The majority should be of the nodes that are remembered.
  Three slow nodes of eight, or three that lied and gave no receipts, throttled nothing.

The same partition also holds drafts after 5 s with the window turned off, through the older rule that they wait for the uplink. Why that uplink counts as busy was not traced.

The window is worth trying again once the push is paced by what links carry.

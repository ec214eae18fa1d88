# A link that is faster than its host

Models traced, built and measured this.

## The problem

On 125 real machines, 32 MiB waited 0.76 s for their shreds while the machines were 73% idle. We had blamed [the tunnels or cold memory](where-the-time-goes.md#after-the-data-path-the-overlapped-ends-and-thin-tables).
The record, read block by block, showed something else. The busiest backbone node sent 300 to 520 MB of each block, and the block took as long as that needs at 550 MB/s.
One such node sent 5.4 GB in all, waited 0.3 s in each block for its own event loop, and redirected 177 stripes. Gigabit nodes redirected 1,300 to 2,200 each.

A later run showed that such nodes believe in 10 Gbit/s, since a train is over in a millisecond. They plan by that rate, so they seldom take themselves for overloaded.
A simulated backbone of 4 Gbit/s that knows its rate is as fast as one of 10: a p95 of 0.747 s both times, with 9.9 block sizes at the busiest relay against 17.2. So the fault was the belief, and not the rate.

## What is measured

A host that is the limit leaves the link idle while data waits. The scheduler sees that, whatever the cause: sealing, the kernel, the event loop or a host that steals. It needs no price list.
On real machines it gave 3.2 to 4.7 Gbit/s for a backbone node that lost a third of its processors, and 7.4 to 8.8 for one that lost none.

| who uses the rate | simulated p95, s | real p95 and worst block, s |
| --- | --- | --- |
| nobody | 0.809, 0.828 | 0.86, 1.11 |
| **the node's own plan and redirects** | 0.743, 0.803 | 0.79, 0.84 |
| those, and its claim | 0.743, 0.838 | 0.95, 1.54; and 0.96, 1.16 as the machines' first run |

The simulated runs are `wide-chain` at 125 nodes with one seed and few votes. Sealing cost three times its price in the first, and a shred four times in the second.
The real ones are single runs on 64 machines with AVX-512. Their hosts stole 6 to 10% in the mean, and 19 to 44% from the last tenth, least in the fastest runs. **They cannot rank the options.**

We left the claim alone. A claim changes by steps of 1.4 and reaches far contacts within 30 s, while stolen time changes by the second. A redirect acts within the block, and costs no pings.
[A claim that follows the lag](overload.md) had lost too. The [switches](alternatives/sustained-rate-switches.patch) have both.

## The producer stood still for 70 ms

A log of long turns on those machines showed that a producer spent 21 to 35 ms proving and routing all data stripes before the first left, and 38 to 43 ms more on the parity's, with its uplink idle.
The simulator charges a stripe as it leaves, so it never showed that. A producer now keeps 6 MiB of handoffs waiting, and takes on another as one leaves. A block of 1.5 MB is within that, so nothing changes for it.

The simulator shows only the other gain, that delegates are chosen by later news: a p95 of 0.712 and 0.682 s on two seeds, from 0.725 and 0.686.

On real machines the slices have [run only with other changes](where-the-time-goes.md#half-as-many-nodes-behind-each-tunnel).

## Trusting relays with wide blocks

Only one wide block in eight is [shared by one deadline](one-deadline.md), since its push always counts as slow. Without that rule the same seeds gave 0.702 and 0.697 s. We kept it.

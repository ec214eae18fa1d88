# A crowd at the bootstrap nodes

## The problem

In a [real run](real-machines.md) of 10,000 nodes each bootstrap node dropped about 250,000 datagrams in its kernel, displaced up to 14,000 sessions and was ready last.

We took it for a join spread over 40 s, and for a regression that the quorum had caused. The records do not bear out the first. On the seven machines that we read, the first nodes all
gave their first inventory within the same 2 s, and were ready 10 to 28 s later. Three nodes that each allow 700 key exchanges a second need 14 s to meet that crowd.
And the quorum needed no change. The eager Hellos below are in `92772d5` too. Its run was spared because its joins were spread, while [ours began late](real-machines.md#the-congestion-control-at-10000-nodes).

The simulator was patched as for [busy-starts](busy-starts.md), with all starts within one second. To make 2,500 nodes a crowd, the limits were cut to 768 sessions and 150 key exchanges a second.
The run is `larkspur --nodes 2500 --per-machine 20`, on one seed. It collapsed: from 12 s to 28 s a bootstrap node finished 21 handshakes.

## Two causes

1. **Overload did not slow the callers.** A node that is alone sends six Hellos a second, so that a burst of loss cannot hide it from a first node that has lost its disk. It did so even after a Cookie,
   which says that the silence is no loss. The bootstrap node's socket then never drained, so every Hello in it was stale, and was dropped.
2. **A full node displaced its newest session.** Joiners keep a bootstrap node, so the only session that nobody kept was the one whose first Ping had yet to come. Failing that, the youngest went.
   Either way each caller displaced the one before it, which had not been served and called again.

## What each change gains

Simulated. The drops are those of one bootstrap node.

| | all ready | kernel drops | stale Hellos | handshakes a node | sessions displaced a node |
| --- | --- | --- | --- | --- | --- |
| before | 39.3 s | 127,000 | 29,600 | 1,424 | 413 |
| callers back off after a Cookie | 35.5 s | 66,000 | 9,800 | 1,269 | 335 |
| **and the newest quarter of the sessions is displaced last** | 31.0 s | 70,000 | 7,300 | 910 | 166 |
| both, and a Hello is stale after 2 s, not 0.5 | 30.5 s | 71,000 | 1,600 | 877 | 150 |
| both, and no Hello is stale | 31.3 s | 72,000 | 0 | 854 | 137 |

We expected most from the last two rows, since the rule for stale Hellos is what stopped the handshakes. Once callers back off they gain nothing, so the rule stays. Each is one condition in `onHello`.
The low limit fills ordinary nodes too, so the last two columns overstate what a real network gains.

The costs: a node that is alone calls a bootstrap node that was overloaded in the last 30 s only every 7 s or so. And a flood can displace 512 sessions that only the peer keeps, where it displaced one.

What is left: the first 39,000 drops come within 4 s, before most callers have had a Cookie. The bootstrap node is still ready last, since it asks every caller for its blocks, on a share of a full machine.

## A crowd of failures

Simulated: `larkspur --nodes 1000 --per-machine 20` for 27 s, on one seed. At 4 s, 8% of the nodes lose power for 5 s, and 8% are cut off for 15 s.

The other nodes' blocks were late, and pings were a third of all sends. When five contacts fall silent a node probes its whole table, and in a mass failure every node does so in the same second.
Now a table's probe is spread over 25 ms for each session beyond 50, and 10 s at most. A peer that misses an answer is still pinged at once.

| | block p95 | p99 | nodes over 1.5 s | pings and pongs a second | votes that a restarted node never got, as violations | arrivals over 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| all at once | 1.35 s | 1.93 s | 246 | 53 | 73 | 2 |
| **spread** | 1.10 s | 1.42 s | 58 | 48 | 17 | 2 |

So promises 2 and 5 are still broken there. The two late arrivals took 10.05 and 10.07 s. In a run before the change, the late restarted nodes saved their first block 7 s after their start, and their machines were full.
Our reading is that the handshakes with all their old peers take that time. With 600 nodes that have a core each, and kills in place of the power loss, every promise was kept.

# A node whose contacts are all beyond a partition

All figures are simulated.

**Problem.** The fault schedules had at most 60 nodes, so every node had a session with every reachable one, and no vote was [gathered](votes-gather.md).
Of 24 schedules with 70 to 130 nodes and 300 to 600 votes a second, four failed, with or without gathering.

| rule | who was on the small side of a partition |
| --- | --- |
| `window_lost` | one reachable node, and a voter behind NAT |
| `window_lost` | one reachable node that had just restarted, and five behind NAT |
| `unlucky_node`, `votes_refused` | two reachable nodes and six behind NAT, of which two heard from nobody |
| `ready_behind` | in the end only the producer, behind NAT, and one reachable node |

We expected faults of the votes, and found none. A node behind NAT keeps four contacts outside its neighbourhood. When a partition took those and its neighbours, it
went on pinging them, and never called the node beside it. It had been told that address when it joined, so the checker rightly held the two to be in reach.

## Options

| option | why, or why not |
| --- | --- |
| excuse it in the checker | The promise excuses only nodes that do not know each other's addresses. |
| larger tables | Not built. They cost every node pings and a router's flows all the time, and a large network still has strangers. |
| add such addresses to the lost peers | Not built. Those are remembered across restarts and count in a quorum, so nodes that left long ago would hold up a start. |
| **a list of its own, called only when the node is deserted** | No packets in a sound network. |

The first version found the other node in 3 s, and took until 5.5 s to put it in the table. Its Pong ended the node's being cut off, which clears the misses of all contacts, so
the silent ones kept their places. An answer to such a call now clears none.

## The result

The first version passed all four. The suite now has `-gathered` schedules, with 72 to 84 nodes, the fewest that have two neighbourhoods with some to spare. One takes about
half a minute of a busy core. Of seeds 150000000 to 150000047, two failed before (`late`; `ready_late`, `unlucky_node` and `votes_refused`), both on a side of four nodes, and none fails now.
Nor does any of the next 24. That is a small sample.

**What is left.** The list holds 128 addresses. Among thousands of nodes, a few that are parted together seldom know each other, and stay alone until the partition ends.

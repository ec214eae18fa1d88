# The hangs that are left

A model went through the open cases of readiness once more. In each, the node gets the same datagrams as in another case in which being ready would be wrong. So any rule that ends the first also breaks the second.
No new code was tried for these. The pages that are linked have the earlier attempts.

| the node waits, and need not | it must wait, and sees the same |
| --- | --- |
| Half of the nodes have left for good, and the rest restart together. | Those that stopped come back first, behind a partition, and confirm blocks. Of 2*n* nodes, *n* and *n* share none. |
| Most nodes have died at once. | They are beyond a partition, with the producer. |
| [Visitors](bugs/visitors-leave-and-no-restart-is-ready.md) have gone while a hidden producer is idle. | One of them was that producer's sentry. A vote of its key would tell the two apart, but not for a producer that casts none. |
| [A first start was killed](bugs/killed-before-the-first-check.md) before its check, and exactly half of its peers return. | It is behind a NAT, and no peer remembers it. Such a node that counted itself has had [a number confirmed twice](bugs/address-filter-nat-counts-itself.md). |
| [A lone strict firewall](bugs/reachable-without-second-port.md), after a restart of all. | A home router whose old mappings are still open. Heeding an `advertise` that is set afterwards needs an operator just as `force-ready` does, so it gains nothing. |
| A new network lists each of *n* nodes by two addresses, and one family is dead. | The list is of 2*n* nodes, [*n* in each family](bugs/mixed-families-make-quorum.md). Each half would begin a network. |
| Its only peer returns with a block that never left it, and that comes in 4 s. | That peer has been on the large side of a partition, and the block is confirmed. The node would sign and answer while it knows that it lacks an old block. |
| Most of the trusted nodes are down, and they are most of the network. | They are beyond a partition, and confirm blocks there. |

Trusted nodes end the first five, since they replace the count of who is left by a list.

## Casts under wrong clocks

In `91200073vrlstxu`, `3023vrlc` and `602000073vrlstxu`, most clocks are off by many hours, and a voter whose clock is right refuses casts. We read their faults, and the first one's messages were traced before.
A vote that it accepted would be outside the window of all those nodes. The design prefers a refused cast to a lost vote, so we left that. The checker asks for acceptance if any one node in reach shares the time, and is unchanged.

## A node that was "still checking" 13 s after it had caught up

That run had trusted nodes, and [polls then renewed their wait](bugs/polls-renew-a-starts-wait.md). That would explain it, but its record is gone. The status now says what a start waits for.

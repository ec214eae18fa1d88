# After a long outage, a node trips its guard against floods again (open)

**Found by** a tester (a model), on real processes.

## How it showed

A node had found its provider's guard, and kept to it. After an outage of 24 s it tripped the guard again, and the last block took 21 to 29 s.

## Causes

1. [A long silence ends the limit](false-guard-throttles-catch-up.md), in case the guard was only an outage. The missed blocks then come at the link's rate.
2. The limit does not hold the push. In traces of five real nodes, 700 to 1,100 packets of a live block came within 200 ms under limits of 13 to 22 Mbit/s. By reading, those are handoffs, which are not paced.
   Peers have also forgotten the node's advice after the outage, so their first push begins with 250 ms of the limit at once.

## Failed attempts

All keep the limit, and raise it to what brings the missed blocks in time. The table has five simulated nodes, guards of 600 or 800 packets that bar for 7 s, and outages of 14 to 34 s.

| | runs of 36 with every block in time |
| --- | --- |
| as it is | 0 |
| the limit stays as it was, as at `079d1b1d` | 14 |
| it has room for the missed blocks within 6 s, and peers are told | 8 |
| only the pull has that room | 20 |
| only the pull, within 7 s | 24 |

[The last one](../alternatives/catch-up-under-a-guard.patch) passes the test below, but not the real case. Over several guards, none of 13 real runs was in time: the slowest block took 12 to 26 s, against 16 to 28 s in five runs without it.
`079d1b1d` was late in all of its five too, by the second cause, at 10 to 20 s. With the old advice remembered as well, two of four runs held, and the handoffs tripped the other two.

It is not kept, since it also has a price where the guard was only an outage: that catch-up is then spread over 7 s, and took 7.4 s. What is left to try is the patch, together with paced handoffs and advice that outlasts a contact.

## Test

`TestTheCatchUpAfterALongOutageTripsNoKnownGuard` is expected to fail. It shows the first cause.

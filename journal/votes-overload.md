# Shedding votes

50,000 votes a second are 89 Mbit/s at every node, more than a tenth of larkspur's nodes can receive, and
a whole core of signatures. Something must go, and the question is who decides what.

A relay sees only a sample of each voter's votes, so it cannot tell who is loud. If nodes shed
independently they hold different sets, and recovery fetches back what was shed. So the voter signs a rank,
drawn evenly below its own rate, and each node cuts at the rank below which 12,000 a second arrive. This is
the idea of core-stateless fair queueing, with the random draw made once, by the voter.

vote-flood, 300 simulated nodes, seed 1. Both rows are from before the fix to retries in `votes-push.md`.

| design | delivered | worst node | duplicates | served by recovery | relays benched | datagrams | block p95 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| only the bounds on memory and links (`alternatives/votes-no-shedding.patch`) | 91.7% | 56.5% | 11.3 M | 30.8 M | 13,406 | 36.6 M | 0.458 s |
| **ceiling on ranks** | **46.2%** | **40.3%** | **2.5 M** | **8.3 M** | **25** | **22.9 M** | **0.443 s** |

Without the ceiling more votes arrive, and blocks do not suffer, because relays already spare slow
downlinks. The expected collapse did not happen. But that row runs into the bound on memory (14 M drops,
blind to who voted), and nodes end with very different sets. The ceiling was kept for fairness and for the
CPU. At 1,000 nodes the worst node gets 40.7% against a mean of 41.9%, and block p95 is 0.443 s.

Fairness itself is measured only in `TestOverloadIsShedFromTheLoudestVotersAndEndsByItself`: loud voters
get within 20% of even shares, and a quiet one loses nothing.

A voter is not refused just because its vote will be shed, since it is within its own rate limit. It is
refused when its uplink cannot carry its votes. vote-storm at 50,000 a second on only 300 nodes asks
9 Mbit/s of one 10 Mbit/s voter, which refuses 30% and so fails the checker's rule on refusals.

The capacity is in votes, not bytes, since a limit in bytes low enough for home links would lose large
votes on a network of data centres. Bytes are limited for each receiver. With 1 KB votes on 250 nodes, 2,500
a second all arrive. At 5,000 a second, 47 Mbit/s, nodes with 50 Mbit/s downlinks get as little as 81%, which
breaks promise 5, and block p95 is 0.54 s.

# The catch-up targets on fresh seeds

A developer (a model) ran these on the code of `dc525a52`. All are simulated, or in virtual time.

## Late arrivals

The aim is no late arrival in five scenarios. The small runs have the seeds 7201 to 7203, and the large one 7301. The *slowest return* is from a start or a heal to the last block that was missed.

| scenario | nodes | late | slowest return, s | arrivals that a full link excuses |
| --- | --- | --- | --- | --- |
| `long-partition` | 120; 500 | 0 | 5.5, 10.1, 9.7; 10.5 | 0, 1, 0; 4 of 18,537 |
| `far-joiners` | 150; 500 | 0 | 8.3, 8.2, 7.6; 8.7 | 0 |
| `outages`, 100 votes a second | 100; 300 | 0 | 14.3, 10.6, 14.4; 13.7 | 29, 3, 94; 74 of 16,953 |
| `machine-faults`, `--per-machine 20 --slowdown 0.85` | 500; 1,000 | 0 | 3.6, 3.3, 3.2; 7.2 | 0 |
| `larkspur`, `churn.per_hour=120`, 100 votes a second | 150; 500 | 0 | 7.0, 6.8, 6.6; 7.0 | 0 |

So the first and third keep the promise only by its clause for a full link. [The sum](wide-catch-up.md#late-arrivals-that-remain) for the first is 9.8 s.
In the third, a node that joins after 120 s lacks 40 blocks, or 60 MB. DSL carries 5.6 MB of them a second, of which the chain takes 0.5: 11.8 s.

**One run broke promise 2 otherwise.** In `outages` on seed 7201, a node is on the small side of the one-way partition. It heard nobody for 10 s and became unready, although it could have reached two nodes on its side. It then stayed so until the heal.
It did lack the newest blocks. That matches [181003433](bugs/the-last-fresh-schedules.md), and was not fixed.

## The return to the wide chain

The aim is to be level within 4 s, with no overflow. **It is missed.** At 50 nodes, with votes, on the three small seeds, 30 nodes were level after 2.9 s in the mean. One took 4.1 s. Each lost 5,000 datagrams to its downlink's queue in the mean.

We counted what reached three such downlinks every 20 ms, at 40 nodes without votes. The [earlier guess](late-arrivals.md#failed-the-return-to-the-wide-chain) was answers that holders keep back. Those are the smaller part. Most drops come as a push begins:

| in datagrams for each 20 ms | |
| --- | --- |
| The link carries | 2,000 |
| Its buffer holds | 2,000 |
| A push brings, from about 40 ms after its first shred | 1,700 |
| Answers that were already asked for bring, at the worst node for another 140 ms | about 1,800 |

That is 8,500 too many, and that node lost 5,300 to 10,800 at three of its four pushes. To lose none, it would have to pull at under 30% of its link whenever a push may begin, and 150 MB then take 4.3 s.
So such a node cannot meet both aims unless it knows of a push beforehand.

**Failed: the push waits.** A relay sends a node that is behind its first 150 KB, and then pauses, so that the node can stop asking. [The switches](alternatives/wide-push-pauses.patch), on the seeds 2 and 3:

| | level, mean | worst | drops |
| --- | --- | --- | --- |
| as it is | 3.20, 3.03 s | 3.94, 4.16 s | 47,000, 71,000 |
| `C`: a pause of 100 ms | 3.11, 2.95 | 4.62, 4.07 | 39,000, 57,000 |
| `R`: of the relay's round trip to the node | 3.21, 2.95 | 4.36, 4.23 | 38,000, 52,000 |
| `F`: of its far round trip | 3.18, 3.00 | 4.37, 4.33 | 45,000, 63,000 |
| `P`: no pause, but no request at all beside a wide push | 3.46, 2.99 | 4.56, 4.36 | 33,000, 84,000 |
| `FP` | 3.87, 3.14 | 5.18, 4.49 | 22,000, 54,000 |

None ends the drops, and each makes the slowest node slower on one seed at least, so none is kept. We did not trace why so many drops remain. Stripes that the node is handed to relay do not pause, which may be why.

## The sums behind the known issues

These rows under "Late" and "Too much upload" had neither a sum nor a failed attempt.

| row | the sum |
| --- | --- |
| A slow uplink behind 200 ms of jitter | The longest train has 360 datagrams, or 3.6 Mbit. That takes 0.36 s at 10 Mbit/s and 0.18 s at 20. The difference is less than the jitter, so no train refutes the first guess of 20. |
| A filter that bars for over 8 s | In the test, a block is published at 63 s, and the bar lasts 9.5 s. A block takes 1.3 s within the limit that the node then keeps, which makes 10.8 s at best. It took 16.4 s: by then it is old, and five younger ones go first, and are all in time. |
| Such a filter, and only one contact | The node [believes only the second bar](small-guards.md#one-contact). Two bars of 5 s leave nothing of the 10 s. |
| Most reachable nodes go on over TCP | Those relay nothing, and a copy takes 1.09 sizes on the wire. So the mean cannot hold once the relays are under 1.09 / (beta + 2) of the receivers: 22% at beta 3, and 36% at beta 1. `2057tu` has 12 relays among 55 nodes at beta 1. |
| Nodes lose UDP while they run | No sum explains it. In 90 runs of 2 to 8 idle nodes, one or all of which lost UDP in either direction or both, the first session by TCP came after 1.2 to 5.9 s. **The half minute of that row did not show.** It stays, since we do not know its run. |

The other rows have theirs here:

| rows | sum or failed attempt |
| --- | --- |
| Far joiners | [sum](wide-catch-up.md#late-arrivals-that-remain) |
| 30 ms of jitter | [attempts](bugs/slow-uplink-under-jitter-is-underrated.md#what-is-left) |
| A shared machine restarts | [sum](restart-of-a-machine.md#what-is-left) |
| A long absence, DSL on the fast chain, more than the slow links carry | [sums](bugs/late-for-want-of-capacity.md) |
| A lossy downlink recovers | [attempts](bugs/recovered-downlink-stays-slow.md) |
| A large block or a long outage behind a filter | [attempt](bugs/real-guard-makes-blocks-late.md#what-is-left), [attempts](bugs/catch-up-trips-a-known-guard.md#failed-attempts) |
| Schedules that pass only by timing | [attempts](late-arrivals.md#failed-a-downlink-that-needs-4-to-7-s-for-a-block) for the slow downlinks, and only [traces](bugs/schedules-that-pass-only-by-timing.md) for most others |
| 32 MiB on 20 Mbit/s | [sum](late-arrivals.md#what-is-left) |
| A slow node under small blocks, the index's memory | [attempt and sum](laggards.md#what-stands-in-the-way) |
| A restart forgets what was relayed | [argument](bugs/a-restart-forgets-what-was-relayed.md) |
| Congestion ends as a trial of TCP begins | [attempt](tcp-and-topics-tried.md#three-ways-to-stay-on-tcp-for-ten-minutes) |

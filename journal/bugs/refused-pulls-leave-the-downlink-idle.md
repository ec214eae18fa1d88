# After a partition, refused pulls left the downlink idle

**Found by** an independent tester (a model): `long-partition`, at 500 simulated nodes and seed 90417, had 19 arrivals over 10 s.

**How it showed.** A DSL node had 50 MB to get after the heal, which takes its link 8.8 s. It took 12.4 s. Its arrivals, logged every 250 ms, showed 1.6 s before the first shred,
and about 1.3 s of dips afterwards.

**Cause.** The node's nearest peers were on its own side, and lacked the same blocks. They were asked first, and refused. Each refused request had taken its time in the downlink's pace.

**Fix.** Later requests use that time, up to the 40 ms that catch-up may queue.

| 200 nodes, a partition of 66 s, seeds 1 to 3 | idle time of the seven DSL nodes that were cut off | late arrivals |
| --- | --- | --- |
| before | 1.7 to 5.6 s | 11, 0, 0 |
| **40 ms given back** | 1.8 to 2.4 s | 3, 0, 0 |
| 100 ms | 1.7 to 2.5 s | 3, 0, 0 |
| 40 ms, and wider first windows from a round trip of 100 ms | 1.9 to 2.3 s | 2, 0, 0 |

Seed 90417 at 500 nodes now keeps all five promises. Just before the fix it had 17 late arrivals.

**Test.** `TestPeersThatLackTheBlocksDoNotLeaveTheDownlinkIdle`: 2.73 s before and 1.85 s after, against 1.76 s without such peers.

**Cost.** None was seen on that seed: the p95 of live blocks stayed at 0.477 s, and upload at 1.29 block sizes.

**Left.** The first shred comes 1.5 to 2 s after the heal: about 0.6 s to meet the other side, a wait for the next poll of heads, and three round trips of 0.25 s.
So a backlog that needs the link for over 8 s [can still be late](no-margin-for-far-joiners.md). To ask a lost peer for its heads as soon as it is found should gain about half a second, and was not tried.

**Failed attempt.** At first refused live requests gave their time back too. Under overload (seed 2) the slowest block then took 4.9 s, and 3.2 s without that. The figures above are from that first form.

# The last shreds of a catch-up took up to six round trips

**Found by** an independent tester (a model): `far-joiners` at 500 simulated nodes was late on about half of its seeds.

**How it showed.** A joiner with a round trip of 0.55 s lacked 25 MB, which its link carries in under 4 s. Its link went quiet after 7.5 s, and the last block was whole after 10.2 to 11.2 s.

| cause | fix | test |
| --- | --- | --- |
| A request that replaced a late one was counted on in full, though the late answer had come after all. The block then seemed to have enough under way, and its other gaps waited a round. | A request counts only for the shreds that are still lacking. | `ARequestIsNotCountedOnForShredsThatALateAnswerHasBrought` |
| Gaps were asked of several holders only if no other request for the block was open, and only from the second try. Each refusal or loss cost a round. | While the link has room, the last gaps of an old block go to two holders at once. | `TheLastGapOfACatchUpIsAskedOfTwoHoldersAtOnce`, and `AnOldBlockThatLosesNothingIsSentOnce` for the other side |
| Ten joiners all kept to the three holders with the best pings and claims, until those queued for 0.2 s and then refused. Fifty others were idle. | A holder is chosen by how long its answers take, if that is longer than its pings. | `CatchUpLeavesAHolderWhoseAnswersQueue` |

| ten far joiners among 120 nodes, three seeds | the slowest | late | the run's mean upload |
| --- | --- | --- | --- |
| before | 11.2 s | 2 of 30 | 2.38 |
| two holders, with both requests counted on | 14.2 s | 17 | 2.07 |
| the first two fixes | 9.3 s | 0 | 2.39 |
| all three | 9.0 s | 0 | 2.39 |

The failed second row is the first cause again, made worse, and is how I found it.

**Cost.** Up to 64 shreds of a block come twice in a round. Of the two live blocks that such a joiner gets meanwhile, the median rose from 1.0 to 1.7 s, and the slowest from 3.1 to 3.4 s.

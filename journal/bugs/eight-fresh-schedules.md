# Eight of 2,400 fresh schedules are late or upload too much (open)

**Found by** an independent tester (a model), in the simulator. None loses a block or answers wrongly.

The causes were read from each schedule's faults, saves and counters. No fix was tried, so none is proved by one.

| seeds | how it shows | cause |
| --- | --- | --- |
| 59100688, 59101367, 59300037f | Blocks are confirmed only when a partition heals, up to 34 s late. Enough nodes had saved them within about a second. | The producer is behind NAT, and its side has one reachable node. The other receipts would all come through that one relay, which could invent them, so they do not count. |
| 59100233 | A node is unready for 3.4 s. | It is cut off with two others. One is a corrupt producer, which claims blocks and sends false shreds. The node counts itself behind until those fetches fail. |
| 59200298v | A node is unready for 0.6 s, and refuses three votes. | A partition heals, and its peers save ten blocks, most of them old. Its own disk takes 0.26 s for each sync, so it has them 1.8 s later. |
| 59300162f | A start takes 11.5 s too long. | Ten wiped nodes catch up from one holder that is short of budget and uplink, as in 50379f. |
| 59300081f, 59300294f | One block's mean is 3.08 where 3 is allowed, and 5.84 where 5 is. | A partition began 0.2 and 1 s before the block. Its one or three relays pushed to members beyond it, as in 142001459f. |

**Tests.** `TestSchedulesThatAreStillOpen` expects the first three to fail. The others depend on timing. That test has 2034 for a corrupt sole holder, 50379f and 142001459f, and no seed for the slow disk.

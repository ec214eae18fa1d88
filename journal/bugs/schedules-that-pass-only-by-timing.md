# The schedules that pass only by timing, traced (partly open)

**Found by** random schedules. A developer (a model) traced those that failed by their Pulls, answers and Hellos.

| seeds | cause | state |
| --- | --- | --- |
| 62000810a, 99300846f | [A lone node was called late](lone-nodes-are-called-late.md). | fixed |
| 63256f, 99300677f, 5001109f | A link of about 2.5 Mbit/s needs 5 to 6 s for a block. One that waits for the block before it misses its 10 s, and then makes way for the next. | [shortened](slow-link-drops-a-block-near-its-end.md) |
| 77300033f | A link of 1.7 Mbit/s needs 7.8 s for the block. It waits 1.4 s for the end of another, and its holder dies twice, with most of the others. | [fixed](near-dead-holders-go-first.md), with about 1 s to spare |
| 92000053f | A greedy producer's pushes take half of a link of 3 Mbit/s, and its blocks take turns in the other half. | open |
| 72000930f | A greedy producer's pushes fill the uplinks of all five nodes, which refuse 400 Pulls of one node in 12 s. | open |
| 99300774f | The main holder's own downlink is slow, and the Pulls wait in it. The block is 0.2 s late. | open |
| 210200f | Four wiped nodes catch up at once under 9% loss, as in 50379f. | open |
| 17790fb | After a partition, a node needs 7.3 s for seven blocks from lossy and mute holders. It was unready from 7.2 s. | [fixed](unready-for-a-block-that-comes-in-time.md) |
| 2034 | Peers that had just fetched a sibling counted as having long held it. | [fixed](unready-as-a-corrupt-holder-recovers.md) |
| 35044a, 99300450f | No block is late. Nodes become ready late. | not traced anew |
| 81h, 139h, 72000645f, 99300897f | They failed on none of the builds that I tried. | not traced anew |

**Failed attempt.** In 92000053f the slow node was a delegate, and was handed stripes of blocks that it had turned away. I made nodes that are behind the last choice, and then no choice at all.
The block still took 21 to 23 s, since the other relays' first stripes come too. Of 400 schedules with such a link, four had a late block in place of five. I took it out.

**Tests.** `TestSchedulesThatPassOnlyByTimingAreAllInTime` and `TestSchedulesThatAreStillOpen`.
Once 2034 and 17790fb were fixed, the other nine of the first test passed by timing. It now has 92000053f too, which is still late, so that it shows the bug.

**Later.** These seeds were [replayed and sorted by cause](../fresh-schedules.md#the-older-seeds), and `TestOpenCauses` has taken them over.

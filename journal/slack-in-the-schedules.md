# Slack in the schedules

After changes to the link's gauge, the pull's pace and the push, about ten fixed schedules failed, mostly by under 2 s. So did four of the six cases of
`ANodeOnTooSlowALinkCompletesBlocksAtNearlyItsRate`. All figures are simulated.

We summed one node's messages by the second. Throwaway patches logged the pull's queue, each cut of the gauge, and what a start awaited.
The changes were made one on top of another, so a gain below is that of its step, and not of the change alone. One seed's time moves by about 0.5 s with any change.

## Slow links

A block of 1.5 MB takes 6.4 s of a 2 Mbit/s link. That leaves 3.6 s for all mistakes.

| how we knew | cause | change | gain |
| --- | --- | --- | --- |
| In 77300033f the last five shreds took 1.1 s, and three dead holders. | A stuck block is shared among many holders, but one stripe cannot be shared. | Each round for the last shreds goes to twice as many holders. | With 14 dead holders of 16: 0.3 s, from 4.9 |
| In the same seed 120 to 190 shreds came a second, of 200. | Answers that are lost before the link are paid for. | While no queue stands, the pace is up to a tenth faster. | Both: 7.9 s, from 10.3 |
| In 63256f the last tenth of a block took 4 s. | A new push filled the link. Only live blocks could turn one away. | An old block near its end does too. | With those two: 8.0 s, from 11.1 |
| In 72000645f four pushes ran at once, for 5 to 12 s. | They were of blocks that the node took for history, so they counted for nothing. | They count, and are told Done like others. | Its first block came 3.5 s sooner |
| The slow link's test saved blocks at 63 to 67% of the link. | Between two blocks it began a late one, and dropped that for the next young one. | Where the chain outpaces the link, the furthest block is finished. | 74 to 78%, and 64 in the worst case |
| There 52 KB more were sent every 2 s than had been asked for. | A full downlink was measured after every 400 KB, and the pull now keeps it full. | Every 3.3 MB, unless an answer's datagrams come at twice the estimate. | 81 to 85%, and 70.6 in the worst case |

That test asks for 70%, so its worst case has no slack. The first stripes of each push that is turned away still take about a sixth of a 1 Mbit/s link.

Our first rule finished the block of which most had been *pulled*. In 77300016f a late block then got a few leftovers, and so passed one that was a quarter pushed.

## Random loss

In 210200f four wiped nodes catch up while 17% of datagrams are lost.

- **The gauge took that for a bottleneck,** and held 100 Mbit/s at 2 to 12 for seconds. It saw chance only if two cuts in a row were offered just their limit, and answers come too unevenly.
  Now three overruns below the limit lift it, while the mean loss stays over 12%. A cut also needs more evidence where chance is high.
- **The holder then ran out of budget,** having sent 2.7 copies of the first blocks. Each refusal halved the asker's window, also for the first copies that are free. A peer that answers without a queue now keeps its window.

| on a refusal | worst wait |
| --- | --- |
| halve the window and rest the peer | 11.6 s |
| **rest it, and halve only if it has a queue** | **9.7 s** |
| neither, unless it has a queue | 10.2 s |
| [neither](alternatives/refusal-of-one-block.patch), if it has refused that block before and served since | 9.8 s |
| neither, if an eighth of the block is here | 10.6 s |
| the same, and the holder sends only first copies long before it is dry | 13.3 s |

At first the window was kept on a full downlink too. That doubled the refusals in `long-partition`, and made two runs of five late that had passed: a refused request takes its turn in the pace.
So it is kept only while the pull takes under half of the link.

**This seed passes by only 0.3 s.** We guessed that the holder's uplink was cut too, but its gauge had made no cut.

## Starts

| seed | cause | change |
| --- | --- | --- |
| 569h | With nothing else to wait for, the start's window was fresh when latecomers were admitted, and the later of the two windows won. | Their own window goes on. |
| 35044a | A peer that is not ready has no fixed target. At 30 blocks a second, nodes that started together chased each other's heads. | After the wait for answers, a peer that has counted once is waited for only until its headers show their age. |

## Traced, and left open

| seed | cause | why it stays |
| --- | --- | --- |
| 99100468 | A corrupt producer's push brings three true shreds 1.5 s after the wait for answers, and gets 5 s. | Ending that wait after 1 s without progress passes the seed. It fails the test that keeps a start from being ready while such a push may still come. |
| 2034 | Only a corrupt node has some blocks below the honest peers' tops. Their claims stay open until those fetches fail, so the quorum takes 10 s. | To count them sooner, the node would have to know which versions each peer holds. |
| 72000645f | A wiped producer publishes six lost blocks again, and a new one. All have age zero. A node on 3.6 Mbit/s has time for two, and takes earlier ones. | The checker wants the new one first. Only other nodes' word could tell it apart. It now takes 22 s, until the link recovers. |
| 1882 | All 15 nodes have just restarted. Seven of the producer's nine delegates pass nothing on, so three nodes send all 14 copies: 6.17 each, for 5. | It passed before these changes. We did not find out why those seven held back. |

## Fresh schedules

Of 600 small ones, from 20001000 and 20002000, two had a late confirmation. 20002192 had it before. 20002103 did not, and is not traced: its producer's syncs take 0.3 s.
All 120 at full size passed, from 20000000 and 20003000. That is too few to show a change in the rate.

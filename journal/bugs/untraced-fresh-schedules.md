# 21 of 7,500 fresh schedules fail, and are not traced (open)

**Found by** the simulator's random schedules at `2e0f9ebd`. Each fails in the same way at `cdfad283`, so none comes from the fixes between them. No fix was tried.

| what happens | seeds |
| --- | --- |
| A node is ready without a confirmed block that a peer had named 11 ms before. | 191001415, [since fixed](../clean-stops-and-late-peers.md#a-block-whose-ref-came-in-time) |
| 15 of 6,866 deliveries of votes are missing, or one node lacks 3 of 226. | 191200316v, 191200804v, [since fixed](../votes-sought.md) |
| A voter refuses 3 to 7 casts. | 191200245v, 191200515v, 191200846v |
| A confirmation takes 10 to 51 s from when it was possible. | 191000197, 191001275, 191001426, 191002782, 191003648, 191100789f, 191200531v, 191400022h, 191400032h: [since traced, and two fixed](../sweeps-after-the-redesign.md#late-confirmations) |
| A block takes 10.7 s. | 191100842f |
| A node is unready for up to 7 s, though it lacks nothing. | 191100273f, 191100528f, 191101354f, 191600040fm. The second and the last wait for [a greedy burst](../sweeps-after-the-redesign.md). |
| A producer pushes 3.6 block sizes where 3 are allowed. | 191500041s |

**Test.** `TestUntracedSchedulesKeepEveryPromise` replays the third row, and is expected to fail. Any change of timing decides anew which of its seeds do.

**Later.** These seeds were [replayed and sorted by cause](../fresh-schedules.md#the-older-seeds), and `TestOpenCauses` has taken them over.

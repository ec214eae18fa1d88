# A sibling that expired unread gave no gap

**Found by** an independent tester (a model), by reading.

## How it showed

A sibling came and expired while a reader that had passed its number was away. The reader got only a `conflict`. If the number itself had expired before the sibling came, it got nothing.

## Cause

Only a lane's next number could be a gap. And a node recorded an end only if a second header proved the fork to its peers.

## Fix

If the node had saved the block, the position proves that the reader lacks it, and no peer supplies it, the stream ends in a `gap` of that number.
We had thought that no position can accept a gap behind it. But a sibling's lineage already goes with a lower number, so clients accept this gap as they do any other.
The position becomes vague up to there. To settle the record would not do: a cursor that is cut to fit a URL gives that up, and would meet the gap again for good.

An end that came after its number was pruned now gets a record too, which stays on that node.

## Test

`TestASiblingThatExpiresUnreadIsAGap` and `TestAReaderIsToldOfAnUncontestedSiblingThatExpiredWhileItWasAway`.

## A wrong guess

My first build left the record unsettled until the gap. Its `conflict` then came again on each resume, which `TestAReaderThatWentOnAndMovedIsToldOnceOfEachKindOfExpiredEnd` forbids.

## Cost

A reader that is away for longer than the retention can now be stopped by a key that has published nothing but a sibling. So can one that stores no sibling's position, if it resumes after the key has been idle for that long.

## Why the rest is beyond a fix

In each row the node sees the same bytes in a run that has lost a confirmed block and in one that has not.

| the reader gets | because | the run in which a gap would be wrong |
| --- | --- | --- |
| A `conflict` | Its node has only a peer's record. | A primary returns after hours with a block that never left it. No header says whether a block was confirmed, so a gap would stop every reader of the network (`TestAnExpiredSiblingThatTheNodeNeverSavedIsNoGap`). |
| A `conflict` | Its position has no anchor at that number, and the headers above have expired. | The block is the reader's own ancestor (`TestAnExpiredSiblingIsNoGapIfAPeerKeepsItOrTheReaderMayHaveHadIt`). |
| Nothing | Its node has no trace of the block. | The key never forked. A peer that shows an old header, and no rival, may be showing the main line. |

`TestAConfirmedSiblingThatExpiredOnOtherNodesIsAGap` shows the first row, and is expected to fail.

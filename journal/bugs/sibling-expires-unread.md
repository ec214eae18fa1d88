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

## What a tester then found

An independent tester (a model) showed three holes on real processes. `TestASiblingsGapComesAtAnyDepthAndOnEachResumeUntilItIsAccepted` has them all.

- A sibling of the key's last block gave no gap, since the latest header had begun its search before the record was looked at.
- The gap vanished if the reader took a later block and resumed. The position now remembers what it is known to lack.
- We had argued that a reader with no anchor at the sibling cannot be told. But the node has seen the headers in between. Its record now names the block that was latest when the sibling came, which a reader that left then names too.

## Cost

A reader that is away for longer than the retention can now be stopped by a key that has published nothing but a sibling. So can one that stores no sibling's position, if it resumes after the key has been idle for that long.

## Below a sibling that the reader took

Another tester (a model) had a reader at 30 take a sibling of 15, and miss one of 3. It got only a `conflict`. Each of its branches must name a block that avoids the sibling, and the record had only block 16.
A record now also names up to 16 later ends of branches that the held headers show to avoid it. That can double its 700 bytes. Peers do not pass those on.
`TestNoTakenSiblingHidesTheGapOfAnother` failed for 145 of its 870 pairs without it.

## On a node that never saved it

A node that was down for a sibling's whole life, or came later, has only a peer's record. That may be of a block that never left its producer, so it gave only a `conflict`.
We had called this beyond a fix, and the tester broke that argument: peers know that they saved the block, and can say so.

The node now polls its contacts. Once most say that the block was saved, or one of its sentries does, the record counts as its own, and it says so in turn. They also name the block beside it.
The position notes what it lacks before the answers are in, since a reader that catches up soon loses the anchors that prove it.

I weighed two cheaper rules and built neither. With as many witnesses as confirm a block, a few liars could stop readers with the public header of any lost block.
With most of a sample of eight, a quarter of the contacts would win one poll in 37, and polls repeat.

`TestASiblingThatCameAndExpiredWhileTheReadersNodeWasDownIsAGap` and `TestAValidatorLearnsFromANewSentryThatAnExpiredSiblingWasSaved` fail without the poll. `TestAMinorityMakesNoGapOfABlockThatNeverLeftItsProducer` guards the other side.
`TestAConfirmedSiblingThatExpiredOnOtherNodesIsAGap` had the same input as the test that forbids a gap, so it now also gives the store the poll's result.

A poll is 19 bytes to each contact, and 17 or so back for each record. A node begins at most one a second, and repeats a vain one ever more seldom, down to every 15 minutes. Without such a record it sends nothing.

The poll bred a false gap, which its tester (a model) found. A reader that began at a returned node's fresh checkpoint was stopped by a sibling that had expired before it.
A checkpoint now counts the ends that its node has records of as had, at 4 bytes each (`TestACheckpointMeetsNoGapOfASiblingThatHadExpiredBeforeIt`). One that is cut to fit a URL can lose that, and meet the gap once.

## What is left

| the reader gets | if | why |
| --- | --- | --- |
| A `conflict` | One of its branches names neither the sibling's number nor such a later block. | The sibling may be its own ancestor (`TestAnExpiredSiblingIsNoGapIfAPeerKeepsItOrTheReaderMayHaveHadIt`). To rule that out for every position, a node would have to keep every expired header. |
| A `conflict` | Half of its node's contacts do not know that the sibling was saved, or run an earlier release. | A minority of liars would say the same (`TestAConfirmedSiblingThatOnlyAMinorityHasSavedIsAGap`, expected to fail). |
| Nothing | Its node never saved the sibling, and no header proves the fork. | Peers do not pass such a record on, since they may be showing the main line (`TestAnUncontestedSiblingThatExpiredOnOtherNodesIsTold`, expected to fail). |

The same poll could vouch for the last kind, which is left to try. A node would first have to hear of it, and such records cannot count in the digest while earlier releases refuse them.

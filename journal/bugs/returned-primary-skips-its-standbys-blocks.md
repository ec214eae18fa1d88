# A returned primary skipped its standby's first confirmed blocks

**Found by** a tester (a model), on real nodes.

## How it showed

A primary died with blocks 5 to 7 pending. Its standby replaced them and went on. After the retention the primary returned. Its consumer got its own 5 to 7, a `conflict`, and 8 to 14. The confirmed 5 to 7 never came, and no `gap` named them, though an archive had them.

## Cause

The parent of block 8 was sought only [among contacts](expired-sibling-is-a-false-gap.md). When that search failed nothing was told, since only the recorded end of a side branch could make a gap. The branch that a key goes on with has no record.

## Fix

The search is now as wide as for a hole. A stream that hands over a block owes its reader the parent, if that number is past the window, no replacement of it is held, and the position names only other versions there. The same goes for that parent's parent. A search in vain ends in a gap.
The position remembers the debt among the blocks that it lacks, as it does for a record, so a stream that resumes during the search goes on with it.

| option | verdict |
| --- | --- |
| A gap for every missing parent | Not built. A block that never left its producer would stop every reader when its number expires, 90 minutes after an ordinary failover. |
| Hold the child back until the search ends | Not built. It needs no memory, but a long branch would stall the producer for a second a block, and the child can be pruned while it waits. |

## Test

`TestVersionGap_AReturnedPrimaryGetsItsStandbysBlocks`, `TestLostParent_IsAGap` and `TestLostParent_OfAFetchedParentIsAGap` failed before. The tester's script passes with one guard and with two.

## Cost, and what is left

A reader that is over an hour behind gets a gap for a parent that never left its producer, if the number was signed again with no replacement. A lineage has one more entry until the parent comes.

With no archive, the script's gap still names only 8 to 12. No header that is left anywhere shows the fork then, which is a known issue (`TestVersionGap_AReturnedPrimaryIsToldOfAForkThatNobodyKeeps`).
The primary would hold the same if its blocks had spread and only their receipts were lost. Left to try: have nodes keep a record of an expired replacement whose original they never saw. That covers a shared guard only.
A stream that resumes after the child was pruned no longer knows the parent's hash. Its reader has had the `conflict`.

## A false gap that the fix caused

**Found by** another tester (a model), on real nodes. Block 5 rotted before it left its producer and was replaced, while the pending 6 named the original. A consumer acknowledged the replacement, and resumed 100 minutes later. It got a `gap` for 5, though it had every block that any other node ever had.

The stream looked for a replacement only among held headers, and the acknowledgement had let the node prune it. A replacement that no block names leaves a record, so the stream now reads the records too. If one has the parent's own header, a node saved that block, and the gap stays.

Its test, now `TestLostParent_ThatNeverLeftItsProducerIsNoGap`, failed before. `TestLostParent_ThatWasSavedBesideAPrunedReplacementIsAGap` guards the other side. No format changes. The cost is that a pruned replacement, like a held one, hides the loss of a parent that only other nodes saw. So this fix was [undone](pending-replacement-hides-a-gap.md), and the node now asks its peers in time.

A pruned replacement that another block names has no record. That gives no false gap, since the original's child then comes as a sibling (`TestLostParent_WhoseReplacementHasNoRecordIsNoGap`). One whose record 16 later ones have merged into a range was not tried.

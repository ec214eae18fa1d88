# A reader that moved to a node without its judge missed a corrected block

**Found by** an independent tester (a model), on real processes, as the rest of [another bug](corrected-label-never-delivered.md).

## How it showed

A reader got block 2 as `rejected`. The key replaced it with the same bytes and a good label. The reader resumed on a node with no judge, and never got it as accepted.

## Cause

A header counted as a correction only if this node had rejected its twin. The position did not say that its reader had the body only as rejected.

## Fix

The position records the highest number that came as `rejected`. Up to there any new label counts as a correction. The number follows a marker among the blocks that the reader has had, so released nodes take the text.
A list of the rejected blocks would be exact, but a run of 17 would flush it.

## Test

`TestACorrectedLabelReachesAReaderOnANodeThatRejectedNothing`. `TestANewLabelDoesNotRepeatABlockThatCameAsAccepted` has the other side.

## Cost

After a `rejected` event a lineage is up to 18 characters longer, and so can have 150 in place of 130. If that reader had a lower block as accepted, and it gets a new label, it comes again, marked.
The number is not recorded by a node of an earlier release, and a cursor that is cut to fit a URL gives it up.

# A block with a corrected label stayed rejected

**Found by** a tester (a model), with the case `corrected-label-never-delivered`.

## How it showed

A rejected block was replaced with the same body and a label that the judges accept, and got 200. A reader that had passed it never got it as accepted, and a node that was away never fetched it.

## Cause

Two headers with one body have one lineage. Positions went by number and body, and heads counted a fork only for two bodies.

## Fix

A number with two headers is a fork. An accepted header beside a rejected twin is owed until the position names it by its own ref, as one more end, so no format changes. It comes as a `possible` sibling.

## Test

`TestACorrectedLabelReachesEveryNodeAndReader`, with more corrections than a position has ends, and `TestALabelThatIsCorrectedAtOnceComesOnce`.

## Other options, and what is left

- Ranges of rejected numbers in the position would need a format that released nodes refuse. Not built.
- Counting any accepted header with a rejected one's body failed `TestRandomTrees`, whose twins differ only in their parents: blocks came twice. So the label or the `replaces` flag must differ.
- Making twins a conflict of the store failed `TestHeadersThatRepeatABodyAreBoundedAndHideNoConflict`. A log finds its twins when it is opened.
- Left, by reading: if two sides of a partition sign one body under two labels, go on, and no node ever holds both, no head shows the difference. And a node that has pruned the rejected twin sees no correction. [The first](other-label-stays-unseen.md) and [the second](correction-of-a-pruned-block-is-skipped.md) were mended later.

## Cost

One more lookup in the store for each block that a stream hands over, and one walk over the headers at a start. Not measured. A node of the last release sums such forks differently, so it lists them again while they are retained.

# A sibling of an anchor made the anchor's own descendants come again

**Found by** the schedule 151005291. A node had lost its segment after a fork, and repeated block 18, which lay above the fork and near the reader.

**Cause.** A node that holds only another version of an anchor's number takes the reader's branch for contradicted, up to the next number. So it repeated that number's block and its descendants at once, even if the block named the anchor itself as its parent.

**Fix.** Such a block is held back like any other for which nothing hints at a fork. `TestASiblingOfAnAnchorRepeatsNoBlockThatDescendsFromTheAnchor` repeats two blocks without it.

**What is not shown.** The seed passes at later commits by timing, and the commit at which it failed is no longer in the repository. The cause was found by reading which rule can repeat a block in that place. It fits the trace, but the seed was not seen to change with the fix.

# A correction was skipped where the rejected block had been pruned

**Found by** a model, [by reading](corrected-label-never-delivered.md#other-options-and-what-is-left). Another reproduced it in the chain's tests. `dfdd41a6` has it too.

**How it showed.** A reader had block 1 as `rejected`. Its node was cut off while the label was corrected, and pruned the block. After the heal it fetched the correction, and the reader never got that.

**Cause.** The two headers have one lineage, so the position seemed to name the correction. Only a held twin made a header count as one.

**Fix.** Up to the last number that a reader had as rejected, an accepted replacement also counts if its number has been pruned and it is the only version.

**Cost.** Such a replacement can come again, with `possible` set, to a reader that had it on another node.

**Test.** `TestOtherLabelOfAPrunedBlockReachesItsReader` failed before.

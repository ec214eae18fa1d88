# One accepted gap hid every later damaged sibling below it

**Found by** a tester (a model), with the acceptance script `one-accepted-gap-hides-later-damage`. It came with [a fix](damaged-version-is-skipped.md#faults-of-the-first-fix), and was in no release.

**How it showed.** A reader accepted the gap of a damaged version of number 5. Number 4 was then replaced, and that rotted on every node. The stream passed over it with no gap and no conflict.

**Cause.** A stream left out every damaged block up to the position's vague number. A gap raises that for good, and so do a checkpoint, the lineage `skip` and many forks.

**Fix.** The gap's position names the block among those that it lacks, and only a named one is left out.

**Cost.** A cursor that is cut to fit a URL gives up that name, and meets the gap again. No format changes.

**Test.** `TestDamagedVersion_IsAGapThoughThePositionIsVague` failed before.

## A full position

A position has 16 places for such names and others. Once all were taken the old rule held, or a reader would have met 17 gaps in turn for good. So a damaged sibling was still skipped in silence, after many forks too.

**Fix.** One more name is the sum of the checksums of the node's lowest damaged blocks, up to the one that was accepted. Gaps come in that order, so the run grows with each, and they end.
The node also tries all its damaged blocks but one, so a further loss gives only its own gap. The rule for full positions is deleted. More places would have needed a format that `dfdd41a6` refuses.

**Cost.** If several blocks are damaged at once, or one is healed or pruned, a reader with over 15 such gaps meets the older ones again. A name can match by chance, about once in 100 million for each damaged block.

**Test.** `TestDamagedVersion_EachOfManyIsAGap` was marked. It now demands exactly one gap for each of 38 losses, in three orders. `TestDamagedVersion_ManyGapsEndToo` has them come in batches.

## Undone for full positions

Without the rule for full positions, three of the 150 random trees of `TestRandomTreesOnOneOpenStream` failed: `many_branches/31` and `/32`, and `many_branches_in_any_order/120`.
In two, an open stream had waited for a damaged block, all blocks were saved again, and a held version never came. That takes only a lost segment and many forks, so it is worse than the skip of a block that is damaged everywhere.
The cause was not found. The rule is back, and the two tests above are marked. The sums remain, and help only until the list is full. Left to try: trace seed 31 without the rule.

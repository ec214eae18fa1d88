# One accepted gap hid every later damaged sibling below it

**Found by** a tester (a model), with the acceptance script `one-accepted-gap-hides-later-damage`. It came with [a fix](damaged-version-is-skipped.md#faults-of-the-first-fix), and was in no release.

**How it showed.** A reader accepted the gap of a damaged version of number 5. Number 4 was then replaced, and that rotted on every node. The stream passed over it with no gap and no conflict.

**Cause.** A stream left out every damaged block up to the position's vague number. A gap raises that for good, and so do a checkpoint, the lineage `skip` and many forks.

**Fix.** The gap's position names the block among those that it lacks, and only a named one is left out.

**Cost.** A cursor that is cut to fit a URL gives up that name, and meets the gap again. No format changes.

**What is left.** A position has 16 places for such names and others. Once all are taken, the old rule holds, or a reader would meet 17 gaps in turn for good (`TestDamagedVersion_EachOfManyIsAGap`, expected to fail).
More places need a format that `dfdd41a6` would refuse.

**Test.** `TestDamagedVersion_IsAGapThoughThePositionIsVague` failed before. `TestDamagedVersion_ManyGapsEndToo` holds the bound.

# An unconfirmed replacement hid the gap of a confirmed block

**Found by** a tester (a model), with the acceptance script `pending-replacement-hides-a-confirmed-blocks-gap`. `dfdd41a6` has it too.

**How it showed.** A reader took a cut-off standby's pending replacement of block 5. Its node returned after the confirmed block 5 had expired. The reader got a `conflict` and 6 to 8, and no gap.

**Cause.** The stream took [any replacement](returned-primary-skips-its-standbys-blocks.md#a-false-gap-that-the-fix-caused) for a sign that the parent had never left its producer.

**Fix.** A producer that replaces its own lost block goes on from the replacement. So only a child from before the replacement can name a block that never spread. The stream compares the times at which its node saved them, or the `top` of a pruned replacement's record.
The first version compared times of publication. Another tester (a model) had the standby replace the block after the child was published, and got no gap (`later-replacement-still-hides-a-gap`, `TestLostParent_ThatAStandbyReplacedLaterIsAGap`).
What matters is whether this node sought the parent in time. A child that is past the window now also shows that its parent is, however fresh the replacement.

**Cost.** A reader that is over an hour behind gets a needless gap if its node saved the replacement before the child. The parent is then lost indeed, but was never confirmed. A needless gap is better than a missing one.

**Test.** `TestLostParent_ThatWasReplacedIsAGapOnlyIfTheKeyWentOnFromIt`. It replaces two tests that demanded no gap for a child which came after the replacement, which is this bug. It demands none for an earlier child, with the replacement held and pruned.
The scripts of both bugs pass.

# An unconfirmed replacement hid the gap of a confirmed block

**Found by** a tester (a model), with the acceptance script `pending-replacement-hides-a-confirmed-blocks-gap`. `dfdd41a6` has it too.

**How it showed.** A reader took a cut-off standby's pending replacement of block 5. Its node returned after the confirmed block 5 had expired. The reader got a `conflict` and 6 to 8, and no gap.

**Cause.** The stream took [any replacement](returned-primary-skips-its-standbys-blocks.md#a-false-gap-that-the-fix-caused) for a sign that the parent had never left its producer.

**Fix.** A producer that replaces its own lost block goes on from the replacement. So only a child from before the replacement can name a block that never spread. The stream compares their times of publication, or the `top` of a pruned replacement's record.

**Cost.** Once the replacement is pruned, a reader gets a needless gap if no node had saved the child before it. The parent is then lost indeed, but was never confirmed. A needless gap is better than a missing one.

**Test.** `TestLostParent_ThatWasReplacedIsAGapOnlyIfTheKeyWentOnFromIt`. It replaces two tests that demanded no gap for a child which came after the replacement, which is this bug. It demands none for an earlier child, with the replacement held and pruned.
The scripts of both bugs pass.

# A node called an end missing that it had pruned

**Found by** a tester (a model), with the acceptance script `restart-after-a-seal-raises-a-false-alarm`.

**How it showed.** A key was sealed at its two ends, and its first blocks expired. A peer returned with those. A node that had restarted then said that no peer had shown one end, and advised to bring back a node that had it. That raises an alert. It had had both the end and those blocks.

**Cause.** An end counted as seen only while its header or its parent's was held.

**Fix.** An end whose number the node has pruned is not missing. That costs nothing.

**Test.** `TestSealsEndThatANodeHasPrunedIsNotMissing` failed before.

## What is left

The node still has the note `block_excluded` for the peer's block, without the alert, so the script still fails (`TestSealExcludesNoAncestorThatANodeHasPruned`). It remembers what it has pruned for one window, and only in memory.
[To give no note for an expired block of a pruned number](../alternatives/no-note-for-pruned-numbers.patch) passes the script's plain case. But it also silences the only report of confirmed siblings whose holders were away (`TestARetiredKeysSiblingsThatTurnUpAfterTheGraceAreNamedAndComeOnceTheListsNameThem`).
To tell the two apart, a node would have to keep a hash of each block that it has ever pruned.

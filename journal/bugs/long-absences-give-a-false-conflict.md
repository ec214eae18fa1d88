# Many long absences of a node give its readers a needless conflict

**Found by** the developer of [loose ends](../expired-forks.md), a model. **Open.**

Each absence that outlasts the retention leaves a loose end. Beyond 16 they merge into a range, and a reader that names a block in it gets a `conflict`, though the key never forked.

The node no longer has the hashes that would tell, and to say nothing could hide a true fork. Keeping them all would need room without bound. No fix was built.

`TestManyLongAbsencesOfANodeGiveNoConflictOfAKeyThatNeverForked` is expected to fail.

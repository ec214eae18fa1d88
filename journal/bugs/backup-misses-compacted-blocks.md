# A `tar` backup that ran across a compaction lacked a consumer's blocks

**Found by** an independent tester (a model), on real processes.

## How it showed

A node with `--disk-limit-mb 48` kept one key's expired blocks for a consumer. The manual's `tar` ran for 10 s, across a pruning. In three runs the backup lacked 39, 39 and 26 of 60 unacknowledged blocks, and the restored node gave a gap.

## Cause

Compaction copied live blocks to a new segment and deleted the old one. `tar` had listed the folder before the new one existed, and found the old one gone.

## Fix

A segment is rewritten under its own name, so every name that was listed keeps its live blocks.

A backup or a crash can now pair the segment with its table from the other side of the rewrite. So a start checks that the table's last record is where it says. If it is not, and an intact record contradicts the table, the table is rebuilt.
Comparing the file's size would save that read, but a segment that is copied while it grows can have just the size of its rewrite. A delay before the deletion would only narrow the race.

## Test

`TestABackupAcrossACompactionHasEveryBlockThatStayed`, `TestAPowerCutAtAnyStepOfACompactionLosesNothing`.

## Cost

A start reads one record of each segment. Compaction no longer merges small segments. The format is unchanged.

## A lead that did not reproduce

A crash between the rename and the new table leaves a segment that looks cut short, if only its last blocks were dropped. `TestAPowerCutInACompactionThatDropsOnlyTheLastBlocksIsNoDamage` met a short or missing segment at 54 starts,
and none reported damage: the bases are written first, and an absent block below a base is not counted.

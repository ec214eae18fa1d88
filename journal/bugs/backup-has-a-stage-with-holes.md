# A restored node showed a wide block that it lacked

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

`tar` read a staged segment at its full length but with holes, and its table after the save. The restored node counted the block as saved, and fetched nothing.

## Cause

The store told a half-copied block by the file's length. A stage is written in any order.

## Fix

A stage gets its record last, at the start of the file, which a copy reads first. If the table's first record is not in the segment, the start reads that body.

## Test

`TestABackupOfAStageWithHolesIsNotTakenForSaved`, which failed before.

## Cost

One more small read for each segment at a start.

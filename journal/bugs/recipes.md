# Two recipes in the manual did not run as printed

**Found by** the tester of the operator's tools (a model).

## How it showed

`kill $(jobs -p)` killed nothing under dash, and the recipe for sentries read as two nodes on one machine and port. The manual also did not say how to back up or restore a node.

## Cause

The recipes had been run only under bash, and that for sentries not at all.

## Fix

The first keeps its process IDs. The second says on which machine each line runs. A new section covers backup, restore and upgrade. The tester had tried four ways of copying a running node and 42 restores under load, with no loss and no reused number.

## Test

`TestTheManualsBackupRestoreAndUpgradeLoseNoBlock` runs the manual's own text under `sh`. Its upgrade restarts the same release.

## Other options, and wrong guesses

None.

## Cost

None.

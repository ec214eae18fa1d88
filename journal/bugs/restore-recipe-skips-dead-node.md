# The manual's restore did nothing for a node that had stopped

**Found by** the tester of the operator's tools (a model).

## How it showed

With the node dead or its folder gone, the recipe restored nothing, started a node with a new key, and printed `ready yes`.

## Cause

Its chain of commands ended at the failed `kill` or `mv`, and the start was not part of the chain.

## Fix

A missing process or folder no longer ends the chain, and the node starts only after the copy.

## Test

`TestTheManualsBackupRestoreAndUpgradeLoseNoBlock` now also restores a node that has stopped and lost its folder.

## Cost

None.

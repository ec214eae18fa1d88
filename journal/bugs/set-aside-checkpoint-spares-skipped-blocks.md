# A checkpoint that was set aside kept a node from fetching skipped blocks

**Found by** a tester (a model), on real processes, in 4 runs of 4. `f7e2ce67` has it too.

## How it showed

A node started with a checkpoint of another network, while the only peers that answered had begun at a right one. When the holders returned, it never fetched the 20 blocks that it had skipped.
Its store named the false checkpoint's number.

## Cause

`noteSkip` leaves out the blocks up to a checkpoint that the peers' history has outrun. It did so for any checkpoint, also one that was contradicted, unreached, or above the skip.

## Fix

Only a checkpoint that is still being checked, and that the skip reaches, spares blocks. That is when `ReviewCheckpoint` calls it outrun, or drops it as reached.

**Test.** `TestACheckpointThatWasSetAsideSparesNoSkippedBlock`, with a number above all blocks and with another hash. The tester's script passes.
Such a node now fetches what it would without a checkpoint, and that is the only cost.

# Adding a key strands a node that was away

**Found by** the tester of an earlier fix, a model, on real processes. **Open:** no fix has been tried.

The only producer held 55 MiB of 100. A node that had missed three blocks returned while a second key was listed, and never took them. `f7e2ce67` fails too.

A longer list lowers a key's part, also for the blocks that were made under the shorter one.

`TestAnAddedKeyLeavesRoomForTheOthersEarlierBlocks` is expected to fail.

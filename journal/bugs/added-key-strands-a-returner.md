# Adding a key strands a node that was away

**Found by** the tester of an earlier fix, a model, on real processes.

The only producer held 55 MiB of 100. A node that had missed three blocks returned while a second key was listed, and never took them. `f7e2ce67` fails too.

A longer list lowers a key's part, also for the blocks that were made under the shorter one.

**Fix.** A key gets as large a part of the room as it takes on most peers. That also gives a joiner a retired history of over half its room.

**Tests.** `TestAnAddedKeyLeavesRoomForTheOthersEarlierBlocks`, `TestAJoinerTakesARetiredHistoryOfOverHalfItsRoom`, and `TestWhatIsConfirmedReachesEveryNodeThroughRandomChangesOfProducers`. Costs and other options are in [the decision](../changes-of-producers.md).

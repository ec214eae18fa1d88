# Blocks from before a removal count as late

**Found by** the tester of an earlier fix, a model, on real processes.

A cut-off minority confirmed 45 MiB, with rooms of 100. The key was then replaced, and the cut healed. A minute later the majority had 23 to 28 of 46 blocks.

All above what most peers held at the removal goes to the pool for late blocks, whatever its age, and that is an eighth of the room.

**Fix.** A block is late only by its age, and a witness passes on the part of its room that the key takes.

**Test.** `TestAllThatAMinorityConfirmedBeforeAChangeOfProducersSpreadsOnTightDisks`. Costs and other options are in [the decision](../changes-of-producers.md).

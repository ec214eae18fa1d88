# A partition that outlasted a removal's hour stranded confirmed blocks

**Found by** a developer (a model), in the simulator.

Four of twelve nodes confirmed a block, and its key was removed. The partition healed after the hour. The four still had the block, and the others refused it.

Witnesses counted for the window, but blocks are kept for the window and the grace.

**Fix.** In the grace, a witness still counts if it has removed the key, for blocks that it calls past the window. The ceiling stands still meanwhile.

**Test.** `TestABlockConfirmedBehindAPartitionThatOutlastsTheRemovalsHourSpreads`.

**Cost.** An accomplice that lies has 90 minutes to hand over an hour's blocks.

Holders that are stopped keep a block for longer. That was [mended later](holders-return-after-the-hour.md).

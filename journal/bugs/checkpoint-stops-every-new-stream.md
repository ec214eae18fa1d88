# One node's checkpoint stopped every new stream

**Found by** a tester (a model), with the acceptance script `one-checkpoint-stops-every-new-stream`.

**How it showed.** Judges rejected a hidden validator's first block, and one node began at a checkpoint that included it. All others skipped the block, and their streams without a cursor gave nothing of any producer.

**Cause.** The sentry did not count the validator as a holder, since its listings brought nothing that the sentry took. The search for the skipped block then never ended, since the block was neither held nor gone.

**Fix.** A holder of a rejected block stops a move that rests only on other nodes' skips, until a later block is held. And once a skip's search waits for this node itself, new streams begin before the offered block.

**Cost.** Such a stream may begin at a block that has left the window, and get a gap if its holder goes.

**Test.** `TestCheckpointAtARejectedBlockMovesNoOtherBase` and `TestSkippedBlockThatIsRejectedStopsNoNewStream`.

# A peer's checkpoint made a fresh pending block `expired`

**Found by** a tester (a model), with the acceptance script `checkpoint-makes-a-fresh-block-expired`.

**How it showed.** Two blocks were pending, and the producer's sentry or most of its peers were rebuilt from a checkpoint above them. The first ended with 410 after 15 s, and the client published its bytes again.

**Cause.** A head's base counted as expiry even if the head said that it was skipped to. Such a peer fetches the blocks that a receipt needs.

**Fix.** It counts only if the number below it may have expired by the producer's own store, as a receipt's base does.
A first try left such bases out altogether. The repeat of a block that was already confirmed then got no answer, since no peer fetches that one. So it still goes by them.

**Cost.** A late replacement below such a base stays pending until its number leaves the window, where it got `expired` at once.

**Test.** `TestPending_PeersCheckpointExpiresNoFreshBlock`.

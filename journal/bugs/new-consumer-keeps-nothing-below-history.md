# A consumer below its node's history keeps nothing

**Found by** an independent tester (a model), on real processes.

- **How it showed:** a consumer was created on a new node at a position of 65 minutes ago, while all peers held the next blocks. 40 minutes later its stream gave a gap.
- **Cause:** only a stream took a lease on blocks below the base.
- **Fix:** the store keeps one at the lowest block that a consumer is owed, which is the hole that it already kept room for. It passes over what a search has found gone, until the next start.
  A tentative position at the base counts as the base, or a checkpoint's consumer would have the whole history fetched.
- **Test:** `TestAConsumerBelowTheHistoryHasItsBlocksFetchedWithoutAStream`.
- **Cost:** such a consumer takes its disk space at once, and one search for each producer and start if nobody has the blocks.

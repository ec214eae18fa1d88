# A consumer's node fetched the same expired block again and again

**Found by** CI: seed 461 of `TestDeliveryThroughRandomFaults` and `TestDeliveryThroughHeaderSwitches`, at `341a2598`. No release has it.

**How it showed.** A node still held block 3 twenty minutes after its consumer had acknowledged all 47.

**Cause.** A peer had recorded that block as the end of a branch. The reader had taken it long before, but its position named only later blocks of that branch.
So the [search for consumers](consumer-leaves-a-sibling-on-an-archive.md) fetched it. A stream does not hand such a block over, so no acknowledgement changed and it was pruned.
The search then found it missing again. That went on for as long as any peer had the block.

**Fix.** The search remembers which of the wanted blocks the node has held while a consumer stood at its present position, and does not ask for those again.
Pruning spares what a consumer is owed, so a second copy would be of no more use than the first.

**Cost.** This is kept in memory, so a restart can cost one more fetch.

**Test.** `TestConsumer_AVersionThatItDoesNotKeepIsFetchedOnlyOnce` saw six saves before. Seed 461 passes with this change alone on `341a2598`.

# A sibling's fetched parent kept a tight disk full

**Found by** a tester (a model), as what was left of [an earlier fix](../positions.md#siblings-on-a-small-disk-and-out-of-order).

A stream had the pruned parent of a sibling fetched. For five minutes no block of that key expired, so a node with little room was full and unready.

A fetched block kept all above it, since its stream usually reads on from there. A stream that asks for one parent does not.

**Fix.** In a nearly full store, a block that was asked for by itself stays by itself.

**Test.** `TestASiblingsFetchedParentKeepsNoExpiredBlocksInAFullStore`. On real processes, a node with 8 MiB whose consumer read 17 expired forks stayed ready. It did so on `f7e2ce67` too, so that run does not show the fix.

**Cost.** None.

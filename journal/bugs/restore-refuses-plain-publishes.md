# A restored producer refused plain publishes for an hour

**Found by** a tester of the operator's tools, a model, on real processes.

## How it showed

After a restore from yesterday's backup, every publish with neither `seq` nor an ID got `ambiguous`. `f7e2ce67` took them.

## Cause

The [rule for retries](../retries.md) refuses those above blocks that the node has skipped inside the window. It took every skip for that. But a store that has begun notes a skip over expired blocks too, in case a holder turns up.

## Fix

A skip records whether a peer has let its blocks expire. That is the evidence on which a new store notes none.

## Test

`TestASkipSaysWhetherItsBlocksHadExpired` and `TestABarePublishIsRefusedAboveSkippedBlocksButNotAboveExpiredOnes`.

## Cost

One more field in the heads, which earlier releases pass over.

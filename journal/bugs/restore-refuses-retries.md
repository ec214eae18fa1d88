# After a restore, the retry of a request that never arrived gets `ambiguous`

**Found by** a tester of the operator's tools, a model, on real processes. **It is a cost of the [rule for retries](../retries.md),** which the manual did not name.

A restored node fetches its key's later blocks from its peers. Nothing in them shows which node signed them, so it cannot tell its own past from a standby's.
A standby may have the first try pending, and a new number would then make the block twice. So while it retains such a block, a retried ID that it does not know gets `ambiguous`, with `next`.

`TestAnUnknownRetryIsRefusedOnceAnotherNodeHasSigned` holds that. The changelog now names a restore too.

# Two rejected blocks stopped a standby's publishes

**Found by** an independent tester (a model), with the case `rejected-tail-stops-unnumbered-publishes`.

## How it showed

After a failover, a ready standby answered `not_ready` to every publish without a number, if the key's last two blocks were rejected.

## Cause

Such a publish may be a retry of any earlier block, so it waited for them. Rejected blocks are fetched only once a later one is held.

## Fix

A header is enough to tell a retry, so the numbering is given those of the blocks that the judge keeps out. If one has the request's bytes, or some are not known, as beyond 64, the answer is `ambiguous`, which names the next number.

## Test

`TestAStandbyNumbersABlockAboveRejectedOnes`.

## Cost

[One call to the event loop](retry-of-rejected-sibling-makes-second-block.md).

## Other options, and what is left

Fetching a key's own blocks whatever the verdict was not built: a node gives receipts for all that it holds, so a standby would help to confirm a block that it rejects.

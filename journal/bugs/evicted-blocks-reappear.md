# Evicted blocks came back after a restart

**Found by** the fixer of another bug (a model), as a lead.

## How it showed

A removed key's blocks were evicted. After a restart the node held those again that shared a segment with other blocks, and kept them for their full time.

## Cause

A start lists every record of every segment, and leaves the rest to the first pruning. That did not evict again, since the key's excess was known only in memory. And an eviction that freed no segment was not written down at once.

## Fix

Each eviction is written to `heads.log`, with its time. A pruning drops the blocks up to that one which were saved before it, unless a consumer needs them.

## Test

It went [with the eviction](removal-evicts-confirmed-blocks.md).

## Other options, and wrong guesses

Leaving them out at the start could take blocks from a consumer that was made since. So, like expired blocks, they show until the first pruning.

## Cost

None.

# A crash reopened a removed key's deadline

**Found by** the fixer of `restart-renews-removed-key` (a model).

## How it showed

Nodes that crashed a minute after a removed key's hour had ended took new blocks of that key from its accomplices.

## Cause

The deadline goes by the store's clock, which an idle store wrote only every five minutes.

## Fix

While a deadline is open each pruning writes the clock, and the node prunes at its first tick after the deadline.

## Test

`TestACrashDoesNotReopenARemovedKeysDeadline`, which now also crashes 2 s after the deadline.

## Other options, and wrong guesses

Adding five minutes to the clock at each start after a crash would let the clock run ahead of true time, and close the hour early for blocks that were confirmed behind a partition.

## Cost

One sync every 30 s in the hour after a removal. A crash within that hour still adds up to 30 s to it, as downtime does.

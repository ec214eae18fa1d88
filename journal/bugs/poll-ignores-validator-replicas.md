# A validator's receipt confirmed a block, and did not defend it in a poll

**Found by** the tester of the fixes to failovers (a model).

## How it showed

A block was confirmed by two public nodes and a validator. One of the two died, and a primary at another site built on its own failed block.

## Cause

[An attempt](validators-are-no-replicas.md) let validators give receipts. A poll reaches only those of its own sentry.

## Fix

That attempt is undone, so such a block stays pending.

## Test

The tester's script. `TestValidatorsCountAsReplicas` fails CI if validators give receipts again.

## Cost

Validators do not count as replicas.

## Later

No poll picks a version any more, so [validators give receipts again](validators-are-no-replicas.md).

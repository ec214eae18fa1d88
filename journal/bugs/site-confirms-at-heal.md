# At a heal, one site confirmed a number that was confirmed outside

**Found by** the tester of the fixes to failovers (a model).

## How it showed

A sentry and four validators were cut off for 2 to 7 s with a block pending, while a standby's was confirmed. In 12 of 20 heals the first was confirmed too.

## Cause

[An attempt](validators-are-no-replicas.md) asked validators for receipts once the sentry had heard most public nodes. Any datagram counted, and the first ones came before any word on the block.

## Fix

That attempt is undone.

## Test

The tester's script, with no second confirmation in six heals. `cutOffSite` in the chain's tests fails if a site confirms by itself.

## Cost

Validators do not count as replicas.

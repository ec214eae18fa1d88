# A restored block was served with false proofs

**Found by** the tester of the core (a model).

## How it showed

A lost block was restored after `beta` had changed. Replicas counted forged proofs and banned its producer for 12 s.

## Cause

The draft was encoded with the present beta, and that tree was cached under the old header.

## Fix

A restored block's tree is built from its own header, as for a block that is read from disk.

## Test

`TestARestoredBlockIsServedWithItsOwnLayout`.

## Cost

A restore hashes its body twice.

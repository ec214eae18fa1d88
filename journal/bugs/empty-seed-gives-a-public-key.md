# The example signer took an empty seed

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

`application.py key` met a full disk, and on the next run printed the key of the empty seed. A stranger published as that key.

## Cause

The seed was written in place with no sync, and any length was taken.

## Fix

It is written to a temporary file, synced and then linked. A seed of other than 32 bytes is refused.

## Test

`TestTheExampleSignerNeitherLeavesNorTakesAPartialSeed`, which failed before.

## Cost

None.

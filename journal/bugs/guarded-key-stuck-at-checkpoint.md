# A guarded key could not go on from an older checkpoint

**Found by** an independent tester (a model).

## How it showed

Every disk was lost, and all nodes began at block 5. The guard had signed 7. Number 6 got `signed`, and its replacement `not_ready`.

## Cause

`numberUnder` took no replacement.

## Fix

It does.

## Test

`TestAGuardedKeyGoesOnFromACheckpointBelowItsLastSignature`.

## Cost

None.

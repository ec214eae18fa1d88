# A dead signer showed nowhere

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

Every publish and cast failed for 30 s, with no note, log line or alert.

## Cause

The status knew only how long a signer's calls took.

## Fix

A signer that has failed every call for 5 s has the note `signer_failing`, which `LarkcastUnhealthy` covers. Each signer is watched apart.

## Test

`TestASignerThatFailsIsNamedUntilItSigns`, which failed before.

## Cost

The note stays until that signer signs again.

# A deferred and a rejected version of one number kept a start from ending

**Found by** an independent tester (a model).

## How it showed

An accepted block followed them. A restart was still unready after 70 s, though another key was active.

## Cause

The rejected version waits for the deferred one before it is saved. It counted as coming, so its key was never spared.

## Fix

A block that yields to a deferred one is spared with it.

## Test

`TestARejectedVersionBesideADeferredOneHoldsUpNoStart`.

## Cost

None.

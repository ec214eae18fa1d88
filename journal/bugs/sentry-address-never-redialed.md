# Open: a validator runs on one sentry after two have swapped addresses

**Found by** the tester of the pull and the store (a model).

## How it showed

Two sentries came back at each other's address, 8 s apart. The validator had only one of them 90 s later. When that one died, the next publish took 3 s.

## Cause

The fix for nodes with two addresses. A listed address counts as connected while the key that last answered there has a session at another listed address.

## Fix

None was tried. Trusting that key only across IP families would bring the older bug back for a node with two addresses of one family. That bug stopped whole networks, so its fix stays.

## Test

`TestAValidatorFindsBothSentriesAfterTheyHaveSwappedAddresses` is expected to fail.

# A sentry that could not save stopped its validator's confirmations

**Found by** the tester of the core (a model).

## How it showed

With the sentry's disk full, the network held the validator's blocks and they stayed pending.

## Cause

A receipt names only a ref, and the sentry found the producer by looking that up in its store.

## Fix

The sentry looks among the asks that it has relayed.

## Test

`TestASentryThatCannotSaveStillPassesReceiptsBack`.

## Cost

None.

# A full sentry shut out its validator

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

After a restart the validator had no peer, and never finished block sync.

## Cause

The limit on inbound peers applied to private peers.

## Fix

Private peers are CometBFT's unconditional peers.

## Test

`TestAFullSentryAdmitsAndCountsItsValidator`, which failed before. The tester's case passes.

## Cost

None.

# A closed listener stayed a provider

**Found by** the tester of that fix, a model, on real processes.

## How it showed

A service in `Config.Services` was still found after its listener had closed.

## Cause

The fix for restarting providers announced expected services too. It was never released.

## Fix

Only services with a listener are announced.

## Test

`TestAnExpectedServiceIsNotAnnouncedOnceItsListenerHasClosed`, which failed before. The tester's case passes.

## Cost

None.

# The count of peers went negative

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

`cometbft_p2p_peers` was missing, and -1 after a peer's restart.

## Cause

The switch counted peers that left, and nobody counted those that joined.

## Fix

The connector counts them in the same metrics, with their bytes.

## Test

`TestAFullSentryAdmitsAndCountsItsValidator` checks the gauge. Without the fixes it fails before that check. The tester's case passes.

## Cost

None.

# A wrong position could not be corrected once its last true block had expired

**Found by** the tester of the fixes to the store (a model).

## How it showed

A consumer acknowledged block 10, and then by mistake block 5,000. After block 10 had expired, acknowledging it again got 204 and did nothing.

## Cause

A correction had to name a held block. [A fix](ack-after-restore-keeps-disk-full.md) had just let that block be pruned.

## Fix

The last proven position corrects too, if it has a hash.

## Test

`TestAWrongPositionIsCorrectedByTheProvenOneAfterItsBlockHasExpired`.

## Other options, and wrong guesses

Without the demand for a hash, the store's model test moved a consumer back by a bare number.

## Cost

None.

# A key named a replaced block once it no longer held that number

**Found by** the tester of signers and judges (a model).

## How it showed

A key's last block was replaced, and the replacement confirmed. After an idle spell beyond retention and a restart, or on a new disk with a checkpoint, the next block named the original.

## Cause

The header that is kept for good was the first of the highest number, and it counted before all other evidence.

## Fix

A replacement displaces an original as the kept header. For a number that it does not hold, a key names what it knows to be confirmed, then a kept replacement, then its base's hash.

## Test

`TestAKeyNamesItsReplacementThoughItNoLongerHoldsThatNumber`.

## Other options, and wrong guesses

That left [a second replacement](second-replacement-forgotten.md), which nothing in the headers orders.

## Cost

None.

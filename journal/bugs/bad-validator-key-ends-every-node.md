# One mistyped validator key ended every CometBFT node

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

A validator update named 32 bytes that are no curve point. All four nodes exited, and none started again.

## Cause

CometBFT takes any 32 bytes. The connector passed them to `SetMembers`, which refused the whole list, and took that error as fatal. In the BFT example a proposer could do the same.

## Fix

The connector leaves out the keys that the new `larkcast.CheckKey` refuses. The example calls a block invalid if its validators could not be listed.

## Test

`TestValidatorKeysThatLarkcastRefusesAreLeftOut` and `TestABlockIsValidOnlyIfItsValidatorsCanBeListed`. Both failed before.

## Other options, and wrong guesses

`SetMembers` could skip such keys itself, but an operator who mistypes one should be told.

## Cost

One point is decoded for each validator of three sets at each height. That was not timed. A validator with a key of small order cannot broadcast.

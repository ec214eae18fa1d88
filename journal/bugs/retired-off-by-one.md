# A key that was retired one number early made a joiner deny a block

**Found by** the tester of the operator's tools (a model).

## How it showed

With block 5's hash at number 4, a ready joiner answered 404 for block 4, which all peers held.

## Cause

The fix of [retired-wrong-hash](retired-wrong-hash.md) read the contradiction from the one excluded header that is kept, and block 5 took that place.

## Fix

The log remembers the contradicted entry itself.

## Test

`TestAKeyThatIsRetiredAtAWrongHashIsNamedOnOldNodesAndJoiners/at_the_one_before`.

## Cost

None.

# A key that copied a voter's first 12 bytes silenced it

**Found by** a tester (a model), on real CometBFT nodes.

## How it showed

Somebody bonded a key that began like a validator's and sorted lower. The validator then signed 4 or 5 of 20 blocks.

## Cause

A vote carries 12 bytes of its key, and nodes tried only the first listed key that began so. Listing a key takes no private key.

## Fix

A vote that fails under one key is checked under each other with that prefix, and is a forgery only if all fail. The key that last signed is tried first.

## Test

`TestKeysThatCopyAVotersPrefixDoNotSilenceIt` failed without the fix. `TestAVoteThatNoKeyOfItsPrefixSignedIsOneForgery` shows that forgeries are still counted.

## Other options

Refusing such a list would let anybody who can bond a key stop all changes of members.

## Cost

One more signature check for each lookalike, on a forgery and on the voter's first votes after the list changes. It was not measured.

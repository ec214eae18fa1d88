# A removed key's block that did not read back got the wrong answer

**Found by** the fixers of other bugs (models), by reading.

## How it showed

For a key that is in no list, a block whose file was away for a moment read as 403, which says that it will not come. A block that was really damaged read as 503 "being fetched" for good, though no block of such a key is fetched.

## Cause

The answer depended on whether the node still had a log of that key in memory.

## Fix

It goes by the lists. A block that may come back from the node's own disk is 503. Otherwise it is 403, whose text says how to have it fetched.

## Test

`TestADamagedBlockOfARemovedKeyReadsAsOnItsWayOnlyIfItIs`, `TestABlockOfAnUnlistedKeyThatFailsToReadOnceIsNotCalledExcluded`.

## Other options, and wrong guesses

The suspicion was that 403 is wrong for a damaged block. For a key that the application has removed, the block was already fetched again and read as 503.

## Cost

None.

# A block that was pending beyond retention went as soon as it was confirmed

**Found by** the fixers of other bugs (models), by reading.

## How it showed

A producer was cut off for 100 minutes. Its blocks were confirmed after the heal and pruned within 30 s, so a caller that had been told `pending` and repeated the publish got `wrong_seq`.

## Cause

Only being unconfirmed kept such a block.

## Fix

A block that is over 30 minutes old when it is first confirmed is kept for another hour.

## Test

`TestBlocksThatWerePendingBeyondRetentionSpreadAndCanBeRepeated`.

## Other options, and wrong guesses

It was also suspected that the replicas' peers never get such a block. They did, in the same test, before the fix. The hour was not stored [at first](restart-ends-hold.md). To hold blocks for an hour after each start would make every producer's store two thirds larger.

## Cost

Those blocks take their room an hour longer.

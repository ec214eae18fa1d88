# The reserve was too small for the positions of many consumers

**Found by** a fixer of the store (a model), who reran [another case](fallback-eats-reserve.md).

## How it showed

With 64 consumers and 70 producers on a disk that was filled once, 16 acknowledgements of 192 got 507.

## Cause

The reserve allowed 200 bytes for a position. With its lineages one takes 248, and with a full trail 504. So the old journal and the new one did not both fit.

## Fix

It allows 510. A folder that is upgraded on a full disk keeps its smaller reserve until there is room. The case above is such an upgrade, and lies at the edge: its next run passed, but not because of this fix.

## Test

`TestTheReserveHoldsTheLongestCursorsOfAllConsumers`.

## Other options, and wrong guesses

Long lineages and the field `proven` are not counted. Few positions have them, and the reserve has 512 KiB to spare.

## Cost

With one consumer the reserve grows by 1.2 KB for each producer, and by 0.6 KB more with each further consumer.

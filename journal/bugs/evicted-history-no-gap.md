# A joiner gave no gap for a history that all had evicted

**Found by** the tester of the clients (a model).

## How it showed

An application at block 3 of 7 got neither blocks nor a gap from a node that had joined after the eviction.

## Cause

An evicted history shows in heads only as a top. That made no claim, so the joiner knew of no block to seek.

## Fix

The joiner notes the top that most of its peers report for a closed key, and seeks blocks up to it for a stream.

## Test

`TestAJoinerReportsAGapInAHistoryThatAllHaveEvicted`.

## Other options, and wrong guesses

Keeping the latest header was proposed. Every new stream on the joiner would then end with a gap. For the same reason a cursor that has no block of the key beyond the joiner's base still gets none: it looks like one that began there.

## Cost

None.

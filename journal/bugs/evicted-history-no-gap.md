# A joiner gave no gap for a history that all had evicted

**Found by** the tester of the clients (a model).

## How it showed

An application at block 3 of 7 got neither blocks nor a gap from a node that had joined after the eviction.

## Cause

An evicted history shows in heads only as a top. That made no claim, so the joiner knew of no block to seek.

## Fix

The joiner notes the top that most of its peers report for a closed key, and seeks blocks up to it for a stream. A stream without a cursor starts after that top.

## Test

`TestAJoinerReportsAGapInAHistoryThatAllHaveEvicted`.

## Other options, and wrong guesses

The first fix spared streams without a cursor by their number. A tester showed that it also kept the gap from a stream that asked for every block (`evicted-from-first-no-gap`).

## Cost

The top is learnt again at each start. A stream without a cursor that opens before then, or before the node has the key in a list, gets the gap too.

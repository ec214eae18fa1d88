# Repeats of a pending publish used up the node's room for publishes

**Found by** the tester of the core (a model).

## How it showed

After 4,096 polls of one pending block every publish of every key got 429, with no request open.

## Cause

Each repeat added a callback that stayed until the block was confirmed, and the bound counted callbacks before it looked at the request.

## Fix

All publications of a pending block share one outcome, so the core keeps one callback. The bound counts a key's pending blocks, and holds only for new numbers.

## Test

`TestRepeatsOfAPendingPublishLeaveNothingBehind`.

## Other options, and wrong guesses

Removing a callback when its wait ends does not work: a `Publication` may be waited for again.

## Cost

None.

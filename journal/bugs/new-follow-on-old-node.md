# A new follow could not resume on an old node

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

`follow --positions` failed on lines that this very node had given.

## Cause

It turned them into a cursor of the newest form.

## Fix

It sends each producer's last position as it was written.

## Test

`TestAnOldNodeIsSentItsOwnPositions`, which failed before. The tester's case passes.

## Cost

None. With `--consumer` too, or with lines out of order, it still sends the new forms.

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

None. With lines out of order, it still sends the new forms.

## What a second tester found

With `--consumer`, the consumer was still made from a new cursor. It now gets the same positions as the stream (`TestAConsumerOnAnOldNodeIsSentItsOwnPositions`).

A row without a lineage is sent as `unknown`, which older nodes refuse, while this release refuses it bare. To try one and then the other would let an old node skip blocks silently, which is [the bug](position-without-lineage-skips.md) that the word ends.
So such a reader is upgraded together with its node. The changelog has that step. Either mismatch ends the reader with an error, and loses nothing.

# After a lost disk, a retry by ID made a second block

**Found by** the tester of the core (a model).

## How it showed

A validator that the application lists lost its disk with three requests unanswered. Listed again, it took the retries at once, and two of them made new blocks.

## Cause

The book of answers knew of the held blocks and the latest header. It took the numbers in between, which were still being fetched, for no blocks.

## Fix

The book refuses what may be a retry with `not_ready` while there is an earlier number of which it has never seen a header. The key also waits for its own blocks now (`listed-late-builds-on-replaced.md`), so this is left for holders that withhold them.

## Test

`TestWhatMayBeARetryWaitsForTheBlocksThatTheNodeHasYetToFetch`. It names the new error, so it was the tester's script that was seen to fail on the old code.

## Cost

Over a withheld block of which it has no record, a node publishes only requests with a `seq` or a new ID.

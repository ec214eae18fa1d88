# The checker called a start late while it fetched from a holder that does not list the key

**Found by** the random schedule 99300038f.

## How it showed

`ready_late` for a wiped producer that was fetching six of its own blocks over a slow link, all through the time in question.

## Cause

The checker was wrong. A holder that does not list a producer puts no block in reach, so the node seemed to lack nothing. But that holder's first answer had named the blocks, and it served them, so the promise forbids being ready.

## Fix

Such blocks, if they are tops that the holder sent and the start saved, are a cause to wait while the node lacks them and the holder is in reach, for no longer than the two links need. A fetch of up to 8 s is none, as with blocks in reach.

## Test

`TestAStartHasTheTimeToFetchFromAHolderThatDoesNotListTheProducer` has one story that passes and three that still break the rule. The schedule passes.

## Other options, and wrong guesses

Counting such holders as in reach would demand blocks that nobody has to serve.

## Cost

The checker sees that the holder sent bytes of the block, but not when. The first fix did not ask even that, and [a review](../changed-tests.md) tightened it.

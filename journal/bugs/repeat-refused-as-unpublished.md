# The repeat of a published block was refused as "not published"

**Found by** the tester of the clients (a model).

## How it showed

While the uplink was full, repeats of a pending and of a confirmed block got 429 with those words.

## Cause

Every draft waited for the uplink before the node looked at what it was, and [stale-drafts](stale-drafts.md) made that wait end in a refusal.

## Fix

Only a block that is about to be signed waits for the uplink. A repeat behind such a block can still be refused, and the text now speaks of the request, not of the block.

## Test

`TestOnlyANewBlockWaitsForTheUplink`, and the tester's script, which failed before.

## Cost

None.

# Two branches that ended in the same bytes were taken for one

**Found by** the tester of a key's numbers (a model).

## How it showed

A failed and a confirmed branch both ended in an empty block. The old primary polled nobody, and its next block descended from the failed branch.

## Cause

Versions were told apart by their bodies alone.

## Fix

They go by their lineage, in the question whether to poll and in the answers. That a body is confirmed settles it only if one lineage has that body.

## Test

`TestAPrimaryBuildsOnTheConfirmedBranchThoughBothEndInTheSameBytes`. `TestAKeyThroughSplits` draws such cases at random, and failed 11 of its 40 seeds before these fixes. One more in 3,000 showed that a sentry left its own choice out of its poll.

## Cost

None.

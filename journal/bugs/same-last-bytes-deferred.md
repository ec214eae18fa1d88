# A deferred branch with the same last bytes lost the poll that it had won

**Found by** the tester of a key's numbers (a model).

## How it showed

As in [the case before it](same-last-bytes-hide-the-fork.md), but the old primary also deferred the standby's blocks. It built on its own.

## Cause

It took the chosen version to be held, since its own had that body.

## Fix

That goes by lineage too.

## Test

`TestAPrimaryThatDefersTheConfirmedBranchBuildsOnItThoughBothEndInTheSameBytes`.

## Cost

None.

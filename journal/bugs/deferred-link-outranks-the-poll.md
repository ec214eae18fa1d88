# A primary that deferred one block ignored its poll

**Found by** the tester of a key's numbers (a model).

## How it showed

Both sides of a failover had two blocks. The old primary's judge deferred the standby's first. Every peer chose the standby's second, and the primary built on its own.

## Cause

A version whose predecessor was not held lost to any other, before the votes were looked at.

## Fix

The votes come first.

## Test

`TestAPrimaryBuildsOnTheChosenBlockThoughItDefersTheOneBefore`.

## Cost

None.

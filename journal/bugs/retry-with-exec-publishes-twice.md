# `publish --exec --retry` published twice

**Found by** a tester (a model), with the case `retry-with-exec-publishes-twice`.

## How it showed

The command was repeated as its error advised. The builder put the time in its block, and one ID made two blocks.

## Cause

A known ID with other bytes counted as a new request, even when marked as a retry.

## Fix

Such a retry gets `ambiguous`, and `earlier` names the block of that ID.

## Test

`TestARetriedIDWithOtherBytesMakesNoSecondBlock`.

## Other options, and what is left

Keeping the bytes in a file would help only the command. Not built.

## Cost

None known.

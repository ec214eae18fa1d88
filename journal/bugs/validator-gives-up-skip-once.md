# A validator sought its skipped blocks only once

**Found by** the tester of these fixes (a model).

## How it showed

The holders were out of the sentry's reach for the 20 s of that search. The validator never fetched the blocks, and its consumer later got a gap.

## Cause

My fix of `validator-inherits-checkpoint.md` took "nobody has it now" for "it has expired".

## Fix

Only a fetched block that is past the window ends the search. Otherwise it is repeated for the hour, at pauses that double up to a minute.

## Test

`TestAValidatorSeeksSkippedBlocksAgainIfTheirHoldersWereOutOfReach`.

## Cost

A holder is noticed up to a minute late. After an outage that outlasted retention, a sentry asks its contacts once a minute for each producer, for an hour.

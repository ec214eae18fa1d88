# A killed `follow --out` left `.writing-*` files for good

**Found by** the fixers of other bugs (models), by reading.

## How it showed

Each kill could leave up to eight half-written bodies in the folder.

## Cause

Nothing removed them.

## Fix

Each run holds a shared lock on the folder. One that finds itself alone there removes those files first.

## Test

`TestFollowRemovesTheFilesThatAKilledRunLeftHalfWritten`.

## Other options, and wrong guesses

Removing them without the lock would fail the saves of a second command that shares the folder.

## Cost

None.

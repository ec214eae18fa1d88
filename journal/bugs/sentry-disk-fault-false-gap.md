# A passing disk fault behind a sentry gave a false gap

**Found by** the tester of the core (a model).

## How it showed

The files of a validator that alone held some old blocks were away for 8 s. A reader elsewhere got a gap, where a plain node with the same fault makes it wait.

## Cause

The sentry passed the search on as a plain List, to which a node never answers `unsure`.

## Fix

It is passed on as a search.

## Test

`TestASentryPassesOnThatItsValidatorsDiskIsAway`.

## Cost

None.

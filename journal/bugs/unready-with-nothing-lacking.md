# Nodes that lacked nothing were unready

**Found by** the study of the checker's excuses (a model).

## How it showed

Random schedules broke `ready_late`, by up to 8.6 s.

## Cause

Any pending announcement kept a start waiting, and a key over its limit always has one. And a peer counted as holding a rival because it held the number, or because another rival was old.

## Fix

A start waits only for the announcements that it awaits. A rival counts by its own version and age.

## Test

`TestSchedulesThatWereOnceUnreadyForNothing`. All four of its seeds failed just before the fix.

## Other options, and wrong guesses

A rival's age still stands in for how long peers have held it, which errs towards being unready.

## Cost

None.

# A retry after the retention made a second block

**Found by** a tester (a model), with the case `expired-retry-makes-second-block`.

## How it showed

A repeat of the last block after 100 minutes got `wrong_seq`. The client used `next`, as the manual says.

## Cause

A known header counted as a repeat only from the base on, and any number below the base was called wrong.

## Fix

A repeat of the kept header gets 200 if its confirmation is on record, and else `expired`. An expired number with no header gets `ambiguous`, with `next`.

## Test

`TestTheRepeatOfAnExpiredLastBlockIsNotCalledWrong` and `TestAnExpiredNumberIsNotCalledWrong`.

## Other options, and what is left

`expired` for a number with no header would not tell `next`.

## Cost

A client with a counter that is over 90 minutes stale gets `ambiguous` in place of `wrong_seq`.

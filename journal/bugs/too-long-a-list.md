# A list that was too long was called malformed

**Found by** an independent tester (a model), on real processes.

## How it showed

200,001 keys or 400,001 positions got 400, where the manual promises 413.

## Cause and fix

The bound is a rule of the parser, and the API gave all its errors one status. That error now has its own type.

## Test

`TooLongAListGets413`.

## Cost

None.

# A validator ran on one sentry after two had swapped addresses

**Found by** the tester of the pull and the store (a model).

## How it showed

Two sentries came back at each other's address, 8 s apart. The validator had only one of them 90 s later. When that one died, the next publish took 3 s.

## Cause

The fix for nodes with two addresses. A listed address counted as connected while the key that last answered there had a session at another listed address, however old that answer was.

## Fix

Such an answer counts only if it came after the key turned up at the other address. Otherwise the address is dialed until some node answers.

## Test

`TestAValidatorFindsBothSentriesAfterTheyHaveSwappedAddresses`. `TestAValidatorSettlesOnOneSessionWhenItsSentryIsListedByASecondAddress` holds that two addresses do not take turns again. On real processes the validator has both sentries after the swap, where it had one.

## Other options, and wrong guesses

Trusting that key only across IP families would bring the older bug back for a node with two addresses of one family.

## Cost

If a node's second address is first dialed after its first has answered, its session is replaced once more.

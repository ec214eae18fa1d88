# A failed request was run 17 times

**Found by** an independent tester (a model).

## How it showed

After a burst, a handler that threw got the same request once for each idle connection.

## Cause

An `Idempotency-Key` made net/http repeat it for as long as it had kept connections.

## Fix

`send` repeats once, on a new connection, and only after a failure on a kept one. Services, judges and signers all use it.

## Test

`TestARequestIsSentAtMostTwice`.

## Cost

None.

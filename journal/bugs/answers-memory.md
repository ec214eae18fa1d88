# Large answers took memory without a bound

**Found by** the tester of the clients (a model).

## How it showed

Fifty slow readers of `GET /v1/members` with 100,000 keys took the node far over its stated memory.

## Cause

Each answer was built whole, and [api-memory](api-memory.md) had bounded only requests.

## Fix

The answers that grow with the producers are built one at a time, and share 64 MiB while they are read. Those up to 64 KB are not counted.

## Test

`TestLargeAnswersThatAreNotReadShareABound`.

## Cost

Many large answers at once get 429.

# An empty body in chunks was refused

**Found by** a tester of the operator's tools, a model.

## How it showed

`DELETE /v1/members` got 400 from a client that sends every body in chunks. `f7e2ce67` answered 204.

## Cause

The check that a request has no body took an unknown length for a body. `GET /v1/events/blocks` made the same mistake.

## Fix

Both read a byte to see.

## Test

`TestAnEmptyBodyInChunksIsNoBody`.

## Cost

None.

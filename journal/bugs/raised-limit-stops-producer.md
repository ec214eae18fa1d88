# Raising a rate limit stopped a producer

**Found by** the tester of the operator's tools (a model).

## How it showed

After one large block under a low limit, the limit was raised, and a publish of one byte got 429 for minutes.

## Cause

What a key has spent is kept as time at the old rate, and was held against the shorter burst of the new one.

## Fix

When a limit rises, the time that each producer is ahead shrinks in proportion, on its own node and on the others.

## Test

`TestRaisingALimitStopsNoProducer`.

## Cost

None.

# Small chunked requests got 429 from an idle node

**Found by** the tester of the clients (a model).

## How it showed

Four consumers that sent acknowledgements in chunks had 5 to 8% refused.

## Cause

A body of unknown length was charged its limit before its first byte, so two filled the pool.

## Fix

It is charged 64 KiB, and twice what has come whenever it outgrows that. A compressed one still counts in full.

## Test

`TestSmallBodiesOfUnknownLengthTakeLittleRoom`.

## Cost

None.

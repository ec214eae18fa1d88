# A nearly full node fetched no old block at all

**Found by** the tester of the fixes (a model), minutes after the fix of `closed-stream-fills-disk`.

## How it showed

With 46 of 50 MiB in use, a stream from below the base got nothing, though it needed 300 bytes.

## Cause

That fix kept a tenth of the room free of old blocks, however little they took. A disk that is sized as the manual says never has that much free.

## Fix

With less left, old blocks may take half of it.

## Test

`TestANearlyFullNodeStillFetchesOldBlocksThatFit`.

## Cost

None.

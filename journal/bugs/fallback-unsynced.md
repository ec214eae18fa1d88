# A power cut emptied the consumers' fallback files

**Found by** the tester of the store (a model).

## How it showed

The power was cut soon after a consumer was made, and another program filled the disk before the next start. Both files were empty, and 59 acknowledgements of 59 were refused: 3 runs of 3.

## Cause

The files were filled with no sync.

## Fix

[The attempt](acks-lose-the-race-for-room.md#the-attempt) that brought these files was undone. No release had them.

## Test

None of its own, since the code is gone.

## Cost

The bug that the attempt had cured is open again, so those acknowledgements are still refused.

# A node that was cut off during its start stayed ready for good

**Found by** the testers of the core and of the record (a model).

## How it showed

The link failed during the 5 s wait. The node got ready, and 30 s later still denied a confirmed block and signed a publish.

## Cause

Every start ended by forgetting when a peer was last heard. The 10 s of silence began only with the next datagram, which never came.

## Fix

Only `force-ready` forgets it. A start that would end after 10 s of silence begins again instead.

## Test

`TestSilenceThatBeginsDuringAStartCountsToo`.

## Other options, and wrong guesses

Beginning again as soon as the silence is 10 s long would drop answers that the start is still acting on.

## Cost

None.

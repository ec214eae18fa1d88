# The consumers' fallback files took the whole reserve

**Found by** the tester of the store (a model).

## How it showed

A node with 70 producers and 64 consumers was upgraded on a full disk, with no other writer. Its reserve of 2.4 MB became `consumers.a`. One acknowledgement succeeded, and the next 191 and a deletion got 507, after a restart too: 3 runs of 3. Without the files all succeeded.

## Cause

The start freed the reserve to write the heads. That room went to `consumers.a` first, so none was left for `consumers.b` or the reserve, and it was never given back.

## Fix

[The attempt](acks-lose-the-race-for-room.md#the-attempt) that brought these files was undone. No release had them.

## Test

None of its own, since the code is gone. The tester's case then had 176 and 192 successes of 192 in two runs, which showed [an older bug](reserve-too-small-for-cursors.md).

## Other options, and wrong guesses

Growing both files evenly, and never from the reserve's room, would have cured this but not [the other bug](going-back-loses-fallback-acks.md).

## Cost

The bug that the attempt had cured is open again.

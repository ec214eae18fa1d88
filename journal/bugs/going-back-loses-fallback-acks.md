# A stale fallback file undid acknowledgements and deleted a consumer

**Found by** the tester of the store (a model).

## How it showed

A node took acknowledgements and a deletion on a full disk, and was then started with release `87fee5a`. One consumer fell from block 100 to under 40, and the deleted one was back: 11 runs of 11. After more acknowledgements, a kill and a new upgrade, the first fell from 150 to 100, and the other, which was in use again, was gone with no note: 1 of those 11.

## Cause

The earlier release ignores `consumers.a` and `consumers.b`. Its first write repeated the journal's snapshot, so the checksum in the stale file still matched, and that file replaced the later changes.

## Fix

[The attempt](acks-lose-the-race-for-room.md#the-attempt) that brought these files was undone. No release had them.

## Test

None of its own, since the code is gone.

## Other options, and wrong guesses

A step in the changelog for going back would have left a consumer's blocks to depend on the operator reading it.

## Cost

The bug that the attempt had cured is open again.

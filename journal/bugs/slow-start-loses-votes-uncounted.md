# A node that started without its network did not count all of its first window

**Found by** an independent tester (a model), on real nodes. `f7e2ce67` has it too.

## How it showed

With no network for its first 7 s, a node lacked about 85 votes from before its start, and its stream of the whole window said `missed` 0 to 63. A default stream that had lost nothing was told of 63.

## Cause

Those slots were closed, and left out of polls, before any peer had answered. Later comparisons go by whole periods, from that of the start on.

## Fix

Until a poll is answered, polls begin 5 s before the start, and those slots stay open.

## Test

`TestANodeThatStartsCutOffCountsWhatItLacksOfItsFirstWindow` failed without the fix.

## What is left

After 15 to 20 s peers have forgotten the slots, and have only totals of 4.2 s, which fit neither end of that window. Counting the earlier periods whole would tell of up to twice too many, and was not tried.
The whole periods now count, [as an estimate](../votes-reports.md). `TestANodeThatStartsCutOffForLongTellsWhatItLacksOfItsFirstWindow` holds that.

[A fix is built](../alternatives/counts-of-slots.patch). The census keeps a count for each slot, for 1 MB after 19 hours, and a node that is first answered late asks for those of its first window.
After cuts of 20 s to 3 minutes, readers are then told of exactly the 199 lost votes, where they are now told of 43 to 199. It is not merged, because it changes the wire and no tester has tried it.
It also changes the test: no count shows on which side of the start the votes of its own slot were cast.

A default stream can still be told of the owed votes from the 2 s before the start, if their period is compared before they have been fetched.

## Cost

Up to 23 more empty slots in each unanswered poll of a start.

# A returner's restart hid a live block of an expired number

**Found by** the tester of an earlier fix, a model, on real processes.

## How it showed

A node returned after 100 minutes, saved a confirmed sibling below its new base, and restarted. Its consumer never got that.

## Cause

Every block below such a base counted as part of the old backup, also one that was saved later.

## Fix

Only those count that had expired when the base moved.

## Test

`TestAReturnersRestartHidesNoLiveBlockOfAnExpiredNumber`.

## Cost

None.

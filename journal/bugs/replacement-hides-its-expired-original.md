# An expired replacement's record did not name the original

**Found by** a tester (a model), once in a random run on real nodes. It was reproduced among simulated ones.

## How it showed

A reader accepted a gap, got a replacement of the next number, and accepted another gap. The key had gone on from the original, which was confirmed and had expired. No `conflict` named it.

## Cause

The replacement ended a branch, so it had a record. The original was older, and was pruned by then. The record's second header has to prove the fork, and a replacement does that by itself, so the record named no other version. A reader that had the replacement counted as up to date.

## Fix

A replacement is its own rival only if no other header contests it. The next block does, and names the original. A stream tells the record to a reader whose position names only other versions than that parent.

## Test

`TestExpiredFork_AReaderBetweenTwoGapsIsToldOfTheOriginal` failed before.

## Cost

A record has one more header. A reader that has crossed at that number hears the conflict once more when it expires. The event is no `gap`, since a replaced block may never have left its producer. Records that `dfdd41a6` made or passed on stay as they are.

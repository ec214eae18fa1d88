# Posts to subscribers of the last release filled the queue

**Found by** an independent tester (a model).

## How it showed

An upgraded node among older ones got 429 after about 240 posts, for 30 s at a time, and counted delivered posts as unsent.

## Cause

A post left the queue only with a Receipt, which `f7e2ce67` never sends.

## Fix

A subscriber begins each link with a Receipt of 0, which that release skips. For a peer that has sent none, the write counts, as it did there.

## Test

`TestPostsToAReleaseWithoutReceiptsLeaveTheQueue`. The stand-in peer of `TestAPostIsNotOfferedAgainToAPeerThatAwaitsIt` now sends that first Receipt.

## Cost

Three bytes a link. A post to an older peer can still be lost uncounted if the link ends just then.

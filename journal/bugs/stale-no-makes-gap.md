# A gap rested on answers that were minutes old

**Found by** random schedules in which retention runs out (seed 2352).

## How it showed

A search had lasted for almost six minutes, since one peer held the block and the node's disk was full. When that peer pruned it, the gap came at once, though a sentry's validator had it.

## Cause

A peer that had said no was never asked again.

## Fix

A "no" stands for a minute.

## Test

`TestAPeerThatSaidNoLongAgoIsAskedAgain`.

## Other options, and wrong guesses

I first blamed the sentry, whose validator's offer lapsed if the asker's budget kept it from asking again. That was a fault too, and is mended, but the seed still failed.
It fails with this fix too, on an answer that is 34 s old ([long-schedules](../long-schedules.md)).

## Cost

None.

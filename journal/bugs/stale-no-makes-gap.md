# A gap rested on answers that were minutes old

**Found by** random schedules in which retention runs out (seed 2352).

## How it showed

A search had lasted for almost six minutes, since one peer held the block and the node's disk was full. When that peer pruned it, the gap came at once, though a sentry's validator had it.

## Cause

A peer that had said no was never asked again.

## Fix

A "no" stands for a minute. And once the answers make a gap, all who said no over a second before are asked again. The blocks would have to move twice to slip through both rounds.

## Test

`TestAPeerThatSaidNoLongAgoIsAskedAgain` and `TestAPeerThatGetsTheBlocksJustAfterItSaidNoPreventsAGap`.

## Other options, and wrong guesses

I first blamed the sentry, whose validator's offer lapsed if the asker's budget kept it from asking again. That was a fault too, and is mended, but the seed still failed.
The limit of a minute alone was not enough either: the seed then failed on an answer that was 34 s old. No limit on the age closes that, and the second round does.

## Cost

One more round of questions for each gap.

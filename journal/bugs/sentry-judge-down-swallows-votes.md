# A sentry whose judge was down swallowed its validator's votes

**Found by** an independent tester (a model), on real nodes.

## How it showed

With the only sentry's judge of votes failing for 40 s, every cast got 202 and reached nobody. The validator had no note.

## Cause

A sentry acks a handoff before it judges, and its validator has nobody else to ask.

## Fix

A sentry whose judge has failed for 10 s ignores its private peers' vote messages, like one that is cut off. They turn to another sentry, or refuse casts.

The sentry then gets no votes that would show whether the judge is still down. So the node repeats one item every 0.5 s until it is answered. That is one which the judge has answered before, if there is any, so that a vote on which it always fails cannot keep it down.

## Test

`TestCastsAreRefusedWhileTheOnlySentrysJudgeIsDown` and `TestAJudgeThatIsDownIsWatchedThoughNothingMoreIsAsked` failed without the fix.

## What is left

The votes of the first 11.5 s are still accepted and lost, and counted at the sentry. Casts that wait get 504 throughout.

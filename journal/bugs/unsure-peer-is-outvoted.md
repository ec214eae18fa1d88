# A peer that could not tell yet was outvoted after 30 s, and the gap was false

**Found by** the fixer of gaps (a model).

## How it showed

The only holder of some old blocks lost its volume for a minute. A reader's stream got a gap for them after 30 s.

## Cause

The holder said "unknown" by not answering, for up to two minutes. The asker took 30 unanswered Lists for a mute minority. A sentry whose own search went on said it in the same way.

## Fix

Headers has a flag `unsure`. It counts like a claim of the block: until no byte has come for ten minutes.

## Test

`TestAPeerWhoseDiskIsAwayForAMinuteIsWaitedFor`, and `TestAMinorityThatStaysUnsureHasNoLastingVeto`.

## Other options, and wrong guesses

Waiting ten minutes for every mute peer needs no flag, but a node on the last release, or one behind a one-way partition, would delay each gap that long.

## Cost

A lying contact can delay a gap by ten minutes without having a header to show. Before, it needed one.

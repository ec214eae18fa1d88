# A start gave 5 s to a push that brought nothing, from a holder that served nothing

**Found by** the random schedule 2034, and traced by the fixer of starts (a model).

## How it showed

A node was ready 0.2 s late.

## Cause

A corrupting standby had offered blocks for 13 s and delivered none. It pushed another just as the start gave up on those, and every such push got 5 s of its own.

## Fix

The wait for a push ends after 1 s if no byte of it has come, and all who offer it have already failed to serve that producer's blocks. The second test is the one that decides whether a pulled block gets its own time.

## Test

`TestAStartWaitsForThePushOfAPeerThatServesNothingOnlyIfItBringsBytes`, and the schedule, whose node is ready 3.8 s sooner.

## Other options, and wrong guesses

[Forming the quorum sooner](late-claims-renew-a-start.md) had gained only 0.13 s.

## Cost

None seen.

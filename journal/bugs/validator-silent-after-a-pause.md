# Open, and not repeated: a validator stopped answering after a pause

**Found by** the second tester of the fixes to failovers (a model).

## How it showed

A validator was paused for 18 s while it was cut off with its sentry, with a block pending that a standby then had confirmed in another version. Twelve seconds after the heal it answered neither a read nor its status. The run kept no log and no exit code, so it may have crashed, hung or been ended from outside.

## Cause

Not known.

## Fix

None.

## Test

None shows it.

## Other options, and wrong guesses

The finder ran that seed 57 more times. I ran some 450 failovers on real processes, each with a paused primary, most behind sentries and half for 18 s. Every node answered.

Six of those rounds lost the confirmed branch in ways that are known. Three had [a stale replacement](stale-replacement-beats-confirmed.md). In three the pause was too short to be noticed, and the primary [went on with its own branch](longer-failed-branch.md) within 2 s of the heal. I judged those from the clients' records alone.

## Cost

None.

## Since then

[The event loop is now bounded and watched](../event-loop-stalls.md). The cause of this one case is still not known.

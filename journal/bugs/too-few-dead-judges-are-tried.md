# A message among dead judges reached too few of them

**Found by** CI.

## How it showed

`TestSoundSubscribersFindEachOtherAmongDeadJudges` failed once: none of seven sound subscribers among 200 dead ones got the message.

## Cause

A real loss, and nothing to do with the busy machine or the scout. A count of its dials showed the poster trying 8 peers a second, and 143 of 207 in the test's 20 s.
So it missed all seven once in 4,000 runs, and a single post would in 3 of 100. A dead judge's report waited 250 ms for another write, and each replacement waited for a new search, 250 ms after the last.

## Fix

A link's first Failing goes at once, and a link that fails at once is replaced from the rest of the same search. The burst that bounded searches now bounds these dials too, at the same 256.

## Test

`TestAMessageIsOfferedToEachOf200DeadJudges`: 83 without the fix. `TestDialsAmongDeadJudgesSlowDown` checks the bound.

## Cost

The same dials come sooner. On real links a try takes several round trips, so the gain there is smaller. It was not measured.

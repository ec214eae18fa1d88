# A forced node was ready while it was behind

**Found by** the random schedule 151000419.

## How it showed

`force-ready` made a node ready for 1.5 s, though its peers' answers already showed that it lacked blocks which most had long held.

## Cause

The command skipped the check for being behind, and a running node gathers answers for 1.5 s before it acts.

## Fix

The command still ends the wait for peers, and no longer overrules those that answer. It then fails, and the node is ready once it has caught up.

## Test

`TestTheOperatorCannotMakeANodeReadyThatIsKnownToBeBehind`, and the seed in `TestSchedulesOfFewNodesThatWereOnceReadyAndBehind`.

## Cost

Nobody can publish or vote in those 1.5 s any more.

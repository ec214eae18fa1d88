# A node whose downlink had recovered went on missing votes

**Found by** the fixer of votes (a model), in a run of 40 real nodes.

## How it showed

A node's downlink was 1 Mbit/s for 20 s. Some seconds after it had recovered, the node missed 2,670 of 12,800 votes, and counted them.

## Cause

Relays push only 70% of the downlink that a node claims, and it fetches only 30%. Its estimate rose early only when four times as much arrived, which votes then never do.

## Fix

When votes take 60% of the estimate, the downlink is measured again. That alone did not help on 40 nodes: the long trains that found the fall had used up the 8 MB for trains. So 2 MB are kept for short ones.

## Test

`TestADownlinkWhoseEstimateHoldsBackVotesIsMeasuredAgain`, `TestTheTrainsOfAFallLeaveEnoughToFindTheRecovery` and `TestANodeThatIsPushedAllThatItsDownlinkIsTakenToCarryHasItMeasured`.

## Other options, and wrong guesses

The opposite fault is open: a downlink whose queue stays full lets no train in, so its estimate never falls. Slower trains did not get in either. See `TestAFallIsFollowedThoughTheDownlinksQueueStaysFull`.

## Cost

A link that is really too slow for the votes spends about an eighth on trains, until the 8 MB are used, and then 4 KB a second. Its recovery then takes about half a minute to be seen.

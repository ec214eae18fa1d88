# A sentry that was cut off and then restarted left its validator's votes uncounted

**Found by** a tester (a model), in the fix of `votes-die-with-voter`.

## How it showed

In a small network a sentry lost its uplink for 8 s and was restarted. 252 accepted votes were lost, and 44 counted.

## Cause

A sentry that stays ready with no contact takes itself for the whole network. It keeps its validators' votes in a list, to count if a contact comes back. `votes.owed` and the stop's log line left that list out.

## Fix

Both now take in every vote that no contact has answered after, however long ago.

## Test

`TestASentryThatTookItselfForTheWholeNetworkCountsItsVotesAfterARestart`, and the tester's script.

## Cost

A sentry whose contacts are really gone counts those votes too, once, at its next start. It cannot tell the two apart.

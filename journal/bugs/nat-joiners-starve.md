# Open: joiners that cannot serve each other use up the budget for catch-up

**Found by** a tester (a model), on real processes.

## How it showed

Five public nodes held 20 blocks of 1.5 MB. Fourteen honest nodes joined behind firewalls that kept them from each other. Six or seven were still unready after 60 s, on idle links.
By arithmetic the trickle needs some six minutes more. The release does the same. A node that is wiped again and again meets it at its sixth join.

## Cause

A block earns its copies when it is saved, by the demand at that time: two for each holder. Askers that come later earn the holders nothing for the history, and what they earn themselves can serve nobody.

## Fix

None was tried.

## Test

`TestJoinersThatCannotServeEachOtherCatchUpFromIdleHolders`, which is marked as a known bug.

## Other options, and wrong guesses

The finder proposed to credit the stored bytes whenever the demand passes its earlier high. Then 60 hostile subnets that claim a hard NAT for one second would earn each of five holders
16 copies of its store, and as many after each restart unless the high were stored. That would break the bound on a whole run's upload, so I did not build it.

## Cost

None.

# A voter sent to its dead carrier alone

**Found by** the stress tester (a model).

## How it showed

One of three nodes was killed while a voter cast over 32 KB a second. 120 to 200 accepted votes never reached the survivor, and casts stood still for 5.8 s.

## Cause

The dead node was the only peer known to be reachable. The draw of a carrier falls back to a silent peer, so it always found one, and the votes never went to the live members directly.

## Fix

A silent relay is no carrier while any member is live. A second try leaves out the carrier of the first. With no carrier left, the votes go to each member. A search whose only witness would be a silent carrier no longer counts as proof.

## Test

`TestVotesGoToTheLiveMembersWhenTheOnlyFirstHopDies`, and the case `dead-carrier`.

## Other options, and wrong guesses

On a short uplink the second try may still go to the same carrier: the miss was hardly its fault.

## Cost

Without a live relay the voter sends one copy for each member.

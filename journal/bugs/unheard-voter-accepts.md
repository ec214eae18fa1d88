# A voter that no peer would hear accepted casts for ever

**Found by** a review of the journal (a model).

## How it showed

No sentry of a validator listed it as a voter. It accepted all its casts, and counted each as not spread 5 s later. A quiet voter with a wrong clock did the same.

## Cause

Casts were refused only when credit ran out or no peer answered. Peers that decline every handoff do answer, and 20 votes a second never use up the credit.

## Fix

A declined handoff puts its key in doubt, and polls ask peers whether they list it. While every live peer, or the last 16, say no or have clocks a window away, the key's casts get `busy`, with the reason. One ack or one yes ends that. The node's other keys go on.

## Test

`TestAValidatorThatNoSentryListsRefusesCasts`, `TestAQuietVoterThatNoPeerHearsRefusesCastsUntilOneDoes` and `TestAKeyThatNoPeerListsDoesNotStopTheNodesOtherKey`. A real voter that its three peers did not list accepted 47 of 234 casts, where 87fee5a accepted all. It voted again once they listed it.

## Other options, and wrong guesses

Treating a decline as silence would stop all of a node's keys, and only a further lost vote could show that peers had changed their lists. The error is not `not_listed`, because it passes by itself and applications retry on `busy`. The first version believed tallies that it had not asked for, so 16 identities could have stopped a voter: `TestPeersThatWereNotAskedCannotStopAVoter`.

## Cost

A field in VoteTally: 1 byte, and 5 for each key in doubt. Only upgraded peers answer it. Votes of the first seconds are still accepted, and counted: up to 12 s in a large network without other votes. A voter that is listed on its own node over 1.5 s before its peers is refused until they list it.

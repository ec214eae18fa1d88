# Votes that a relay confined to a few nodes were never sent again

**Found by** a review of the journal (a model), as lost-7.

## How it showed

A gatherer showed a voter's votes only to the voter's neighbourhood. In a test of 32 nodes with recovery slowed as in a large network, about a third of the (vote, node) pairs were lost. A gatherer that confined one vote in ten, and mute delegates of a quiet voter, lost votes too.

## Cause

A voter lets go of a vote when it comes back, when four samples of its parcel are found, or when one delegate acks it. None of these shows that it reached most nodes. Only recovery was left, which starts too slowly from a few.

## Fix

Peers from all over the network send the voter wants, which name the votes that they lack. When peers of two neighbourhoods lack one of its own, or any peer lacks one that is 2.5 s old, it hands that vote to a fresh carrier, twice at most. It then polls more often for a while. A sentry does so for its private peers.

## Test

`TestVotesThatTheirFirstHopConfinesAreSpreadAgain` and `TestAVoteThatMostDelegatesSwallowIsSpreadAgain`. `TestPeersThatAskForEveryVoteCannotMakeAVoterSpreadThemWithoutEnd` holds the bound. The attack was not run on real processes or on thousands of nodes.

## Other options, and wrong guesses

Sending again all parcels since the last good audit would cover only gatherers that confine everything, and was not built. The first test dropped the other nodes' tallies, and passed without a fix: nodes whose polls fail poll everybody, the voter included. The first fix had no limit for each vote, and four askers had ten votes pushed 2,000 times. Taking any two peers cost 12% more handoffs in `vote-storm`. Waiting for two neighbourhoods alone passed the test by luck: with other victims, 5 of 24 runs lost a vote.

## Cost

A node that restarts, or a hostile asker, causes needless repairs, on up to a tenth of a voter's uplink. In `vote-storm` on 300 simulated nodes, one seed, nodes send 18% more handoffs. The bytes (1.28 times the signed ones) and the p95 (0.44 s) are the same.

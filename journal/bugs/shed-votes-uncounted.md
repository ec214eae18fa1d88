# Votes that were shed in a flood were in no counter of their voter

**Found by** a tester of the operator's tools (a model).

## How it showed

`larklab sim scenarios/vote-flood.toml --nodes 40` broke promise 5. Each node lacked about 220,000 votes, of which some 180,000 were neither in its own counters nor in their voters'.

## Cause

A vote that is shed at the first hop is in no other node's tally. Only the relay that shed it counted it. While the network shed, a voter took every parcel for spread.

## Fix

A voter that sheds counts the votes of a parcel that do not come back as `drop_vote_not_spread`. It still does not blame the carrier.

## Test

`TestAVoterCountsItsVotesThatAreShed`. The scenario keeps promise 5 on 40, 120 and 300 simulated nodes.

## Other options, and wrong guesses

Counting only the votes above the voter's own ceiling passed on 40 nodes, and left 4% uncounted on 120.

## Cost

The count is too high by the votes that spread and did not come back: by half on 40 nodes, and by under a fifth on 120 and 300.

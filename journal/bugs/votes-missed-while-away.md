# Votes that passed while a node was paused or cut off were in no counter

**Found by** a review of the journal (a model), as part of lost-13 and lost-14.

## How it showed

A node that was paused or cut off for over 8 s missed votes, and counted at most 3 s of them.

## Cause

Losses were counted from tallies, which reach back 8 s. A voter that was cut off also set its own lost votes against those that it missed.

## Fix

Each node keeps the number of its votes in each period of 4.2 s, for 19 hours. An answer to a poll carries a page of 64 periods. The receiver counts what a peer had beyond its own deliveries and counted drops. An own vote that was not seen to spread no longer counts as one that came, if no peer answered or its slot lacks votes anyway.

## Test

`TestVotesThatPassWhileANodeIsAwayAreCounted`, `TestAVotersOwnLostVotesDoNotHideThoseThatItMissed`, `TestTheLostVotesOfAVoterThatIsHeardDoNotHideThoseThatItMissed`, `TestTheSideOfAPartitionThatHasNoVoterCountsWhatItMissed`, and `TestAFalsePastAddsNoMoreThanTheNetworkCouldHaveCarried` for the bound on lies. On 3 to 40 real nodes, one that was cut off for 12 s lacked about 7,400 votes. It counted 3,000 before, and now just as many as it lacks.

Totals could not show that two sides had as many votes, but different ones: [that was fixed later](partition-votes-uncounted.md).

## Other options, and wrong guesses

One running total would be shorter, but each peer's own small losses add up in it and hide an absence. Passing on counted losses would spread one peer's lie to every node. Taking back every own vote that was not seen to spread made a voter on a fallen uplink count losses that it did not have. Taking them back only in a silence left real voters on 0.5 Mbit/s up to 2% short in their counts.

## Cost

Two fields at the end of VoteTally, which older nodes skip: 2 bytes in a poll, and up to about 200 in an answer. Under 1 MB of memory. A voter whose votes got out unseen can count that many losses too many. Only upgraded peers tell their past.

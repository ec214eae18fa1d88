# A brief outage held a voter's blocks back for as long as it voted

**Found by** an independent tester (a model), on real nodes.

## How it showed

After 0.8 s without packets, a producer that cast 500 votes a second in batches got no block out until its votes stopped.

## Cause

A congested uplink paces votes at 1.2 times their own rate, so each batch had to wait. That wait renewed the congestion, in `outbox.send` and in `line.advance`.

`goodput.shown` had since freed the blocks after 5 s, and the tester's case passed once with that alone. But the node stayed congested, and so answered no wants.

## Fix

`goodput.reached` is gone. Only an ack that is missed, overdue or held up renews a congestion.

## Test

`TestACongestionEndsWithItsCauseThoughVotesComeInBursts` failed without the fix.

## What failed

Renewing only on misses and queues broke `TestADeeperFallLosesOnlyWhatDoesNotFitAndCountsIt` at a fall to a hundredth. Counting overdue acks too mended that.

A congestion could then still end in a second with no acks at all, while unproven votes held all the credit. One seed of `TestNoMomentOfAFallLosesVotesOfTheOnlyRelayOrOfAProducer` lost 144 of 54,317 deliveries that way. So votes from before the congestion also prolong it, for their 5 s at most.

## Cost

See [the figures](downlink-policer-with-a-small-burst.md#cost), which cover this change too.

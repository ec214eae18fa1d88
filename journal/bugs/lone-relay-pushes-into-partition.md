# A relay that a partition had just cut off pushed to everybody

**Found by** the random schedules of the simulator.

## How it showed

In 504850, and in 88300053 at full size, the producer and one relay were a block's only relays. Their mean was 5.6 where 5 is allowed, and 4.1 where 3 is.

## Cause

The producer rerouted every stripe to the one relay that acked. That pushed them to all members, which were not suspect yet, up to its own bound. Its cap for being alone held only for late stripes.

## Fix

A relay that has stripes from one peer and no Ack, though its table has other relays, holds back what exceeds beta + 1 block sizes. It drops that if no other relay shows itself within a far round trip.

That missed sides with three or four relays, as in 1300 and 2243. So a relay also stops at beta + 1 block sizes once, after a far round trip, it has seen
too few relays to keep the mean, and under a third of those that it knows. That mends 2243. **1300 still fails**, at 6.04 for 6 where it was 6.46: most is spent within that round trip.

## Test

`TestARelayThatHearsOfNoOtherStaysWithinTheMean`, and the schedules in `TestSchedulesThatWereOnceOverTheMean`.

## Cost

Members on its side of a new partition may have to pull. In a healthy network of one neighbourhood, the first relay can hold some stripes back for a round trip. The second rule moved the p95 of `larkspur` from 0.406 to 0.408 s, at 200 nodes and one seed.

# A relay that a partition had just cut off pushed to everybody

**Found by** the random schedules of the simulator.

## How it showed

In 504850, and in 88300053 at full size, the producer and one relay were a block's only relays. Their mean was 5.6 where 5 is allowed, and 4.1 where 3 is.

## Cause

The producer rerouted every stripe to the one relay that acked. That pushed them to all members, which were not suspect yet, up to its own bound. Its cap for being alone held only for late stripes.

## Fix

A relay that has stripes from one peer and no Ack, though its table has other relays, holds back what exceeds beta + 1 block sizes. It drops that if no other relay shows itself within a far round trip.

## Test

`TestARelayThatHearsOfNoOtherStaysWithinTheMean`, and the two schedules in `TestSchedulesThatWereOnceOverTheMean`.

## Cost

Members on its side of a new partition may have to pull. In a healthy network of one neighbourhood, the first relay can hold some stripes back for a round trip.

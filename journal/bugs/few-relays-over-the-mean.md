# Among three or four nodes, the relays of a block were over their mean

**Found by** the random schedules of the simulator.

## How it showed

72000398f (4.02 block sizes where 4 are allowed), 72000408f (6.39 of 6) and 88300039f (5.09 of 5).

## Cause

In the first, a downlink had fallen to 2.5 Mbit/s, and its node asked for 35 Mbit/s for 4 s. The measure of its link still held the pushes from before the fall. In the others, the delegates were mute. The producer sent every spare stripe, its reroutes and the lost shreds, and then a copy on request.

## Fix

The measure begins anew after a pause in the requests. Where the neighbourhood is the whole network, a producer drops spare stripes beyond beta + 0.75 block sizes.

## Test

`TestALinkThatHasFallenIsNotJudgedByEarlierPushes` and `TestAProducerAmongFewRelaysLeavesRoomInTheMeanForAPull`.

## Other options, and wrong guesses

**The hole is not closed.** A lone honest relay must still serve each node that insists. And in the first second after a fall, a node can ask for a block three times over (82000650f).

## Cost

In a small network that loses many stripes, fewer spare ones are out for a top-up.

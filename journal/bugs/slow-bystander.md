# One slow node made healthy voters lose votes for everybody

**Found by** the stress tester (a model).

## How it showed

Six nodes, two voters at 1,000 votes a second. The downlink of a node that cast nothing fell to 1 Mbit/s. Up to 2.7% of the accepted votes never reached nodes with perfect links, and casts got 429.

## Cause

The slow node was heard and spread some parcels, so it stayed a proven carrier. Its timeout grew to 3 s, so two tries outlasted the window. And the voter took its missed acks for a short uplink of its own, which throttled all sends.

## Fix

A peer that misses a good part of its handoffs is passed over for 5 s (`paths.go`). A peer whose downlink is known to be too slow is neither carrier nor witness. The uplink is short only if two peers miss, or the only live one. The bound on the wait for a gatherer's ack now holds for every handoff of own votes, which is also the fix for lost-6.

## Test

`TestASlowBystanderCostsTheOthersNothing`, `TestFirstHopsWithInflatedTimeoutsDoNotUseUpTheWindow` for lost-6, and the case `slow-bystander`.

## Other options, and wrong guesses

The fix for `dead-carrier` alone left 140 of 85,598 votes lost. Weighing carriers by their downlink was proposed, but a node's estimate of its downlink does not follow such a fall in time.

## Cost

If the only relay is slow, the voter sends one copy for each member.

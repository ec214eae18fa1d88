# A slow bystander was a witness against a healthy carrier

**Found by** `TestASlowBystanderCostsTheOthersNothing`, when one more byte in a poll changed its timing.

## How it showed

Of three nodes, two cast 1,000 votes a second and the third's downlink fell to 1 Mbit/s. In 9 of 24 simulated runs the healthy voters refused 900 to 1,900 of 40,000 casts. In the traced run they made about two further tries for each vote.

## Cause

The slow node was the only possible witness, and lacked most votes. So the healthy carrier seemed to swallow every parcel, votes were sent again until their windows ended, and the credit ran out. Only a peer that had itself reported a slow downlink was left out.

## Fix

A peer that misses much of what it is handed is no witness, as it was already no carrier. None of the 24 runs refuses a cast now.

## Test

`TestASlowBystanderIsNoWitnessAgainstAHealthyFirstHop`.

## Cost

Where no other witness is left, the carrier's ack is taken for proof, as in a network of two.

# Votes were counted as not spread because a witness did not list their voter

**Found by** a tester of the clients (a model), as a lead.

## How it showed

A validator had two sentries, and one did not list its key. Every vote reached the network through the other, and every one was counted as `drop_vote_not_spread`.

## Cause

The only possible witness was the sentry that drops those votes. So the working carrier was blamed for each parcel.

## Fix

A peer that has declined the node's votes in the last 5 s, and taken none since, is no witness.

## Test

`TestASentryThatDoesNotListAVoterIsNoWitnessAgainstTheOther`. It was not run on real processes.

## Other options, and wrong guesses

If no sentry lists the voter, casts are still accepted until the credit runs out, and are counted.

## Cost

None.

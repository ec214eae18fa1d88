# Rejected votes hid lost ones from a reader of groups

**Found by** an independent tester (a model), by reading.

## How it showed

In the votes' test world, a reader that had rejected two votes lacked two others, and was told nothing.

## Cause

The accounts added the rejected votes to those that the node had, though a holder with the same judge does not count them.

## Fix

The node keeps the sum of the rejected votes. A holder agrees only if its sum is the node's with all of them or with none. Anything between is a doubt.

## Test

`TestAccounts_RejectedVotesHideNoLoss` failed without the fix.

## Cost

Where judges disagree on some votes of a period and agree on others, a reader of groups can be told `unknown` without a loss.

A census has no sums. So for a stream of all votes, a key's rejected votes can still hide as many lost ones of the same key and period (`TestCensus_RejectedVotesHideNoLossOfTheSameKey`, marked as open).

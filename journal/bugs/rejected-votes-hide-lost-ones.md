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

## Streams of all votes

A census has no sums, so there too a key's rejected votes hid as many lost ones of the same key and period. Tallies do have sums. A vote that was rejected or deferred now explains a peer's count only if some tally showed exactly the node's votes of that slot.
Otherwise the period is `unknown` once a census counts more of that key than the node accepted. `TestCensus_RejectedVotesHideNoLossOfTheSameKey` failed before.

The cost is an `unknown` without a loss where judges disagree on only some votes of a slot, or where a voter's node counts votes that all judges reject and no tally of it came. No format changes.

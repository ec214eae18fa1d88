# The last sentry refuses some casts, and counts votes that every live node got

What this page leaves open has since been fixed: see [votes-counts](../votes-counts.md).

**Found by** the tester of the clients (a model). Still open.

## How it showed

Two sentries and three validators were the whole network. One sentry was paused, and later cut off, for 13 s. Each time the other refused two of its own casts as `busy`, 4 and 6 s in. It counted 484 and 466 votes as `vote_not_spread`, though every live node got them.

## Cause

The count is left from [last-sentry-stops-votes](last-sentry-stops-votes.md): a sentry counts its validators' votes while a silent contact is in its table, since it may itself be cut off. The refusals are not traced. There are none if only the validators vote.

## Fix

None was tried: it was found too late to change the votes safely.

## Test

`TestTheLastSentryRefusesNoCast` and `TestTheLastSentryCountsNoVoteThatEveryLiveNodeGot` are expected to fail. At 50 votes a second from each node, 233 casts are refused and 480 votes counted.

## Cost

None.

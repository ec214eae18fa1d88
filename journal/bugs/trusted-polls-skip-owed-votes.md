# Late votes were not fetched from a trusted node

**Found by** an independent tester (a model), on 113 real nodes.

## How it showed

A node's contacts had no votes, and single votes reached its trusted node about 4 s late. It never got one in six of them, and reported those as `lost`.

## Cause

Only every other poll begins at the first owed slot. A trusted node was sent the poll of the round, and is polled in every other idle round. So it could get the short kind until the vote was 20 s old.
In the other phase it never saw a recalled period.

## Fix

Each trusted node has turns of its own, and each of its polls begins with the owed slots. Sentries are all polled in every round, so they see both kinds.

## Test

`TestTrusted_ALateVoteIsFetchedWhicheverRoundPolls` failed without the fix. The acceptance script then got all 14 votes, eight of them as owed ones.

## Cost

While a node is owed votes, its polls of trusted nodes and their answers have up to 20 s of slots, and fewer periods. No format changes.

# vote_not_spread counted votes that every node had

**Found by** the stress tester (a model), as a lead.

## How it showed

A voter whose acks were lost counted votes as not spread, though its peers had fetched them all.

## Cause

Only acks and returned votes were taken as proof.

## Fix

A vote is not counted if the tally of a peer other than its carrier has equalled the whole of its slot.

## Test

`TestVotesThatEveryNodeHasAreNotCountedAsUnspread`.

## Other options, and wrong guesses

The tally does not end the tries: it may be that of an earlier carrier that swallowed the vote. A voter that hears no peer cannot know, and still counts.

## Cost

None.

# An unlisted voter's votes were fetched again at every poll

**Found by** a review (a model).

## How it showed

A node that did not list a voter fetched and dropped each of its votes 25 to 36 times.

## Cause

Peers' tallies showed more votes than the node had. Its filters could not hold them, since a vote's ID takes the voter's whole key and only 12 bytes are sent.

## Fix

A want names the tags of the unlisted voters whose votes were dropped in the last 5 s, and the peer leaves those out. A tag that a listed voter has is never named.

## Test

`TestAnUnlistedVotersVotesAreNotFetchedAgainAndAgain`.

## Cost

A field in VoteWant: 1 byte, and 4 for each such voter. Older peers ignore it, and voters beyond 128 are fetched as before. Votes that are left out count as `vote_never_came`.

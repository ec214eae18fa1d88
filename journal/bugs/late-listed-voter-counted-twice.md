# The votes of a voter that was listed late were counted twice

What this page leaves open has since been fixed: see [votes-counts](../votes-counts.md).

**Found by** the tester of starts (a model). One part is still open.

## How it showed

A node missed 240 votes before it listed their voter. It counted about 287 as `vote_unlisted_voter`, and 54 to 95 more as `vote_never_came`.

## Cause

The census left out the votes of unlisted voters. Once the voter was listed, a peer's census showed them as lost again.

Also, a drop is counted at once, and the last 5 s of votes are fetched when their voter is listed.

## Fix

The census takes the dropped votes of up to 128 unlisted voters a period. A vote that is dropped and later held is noted once, or it would hide the loss of another.

On six real nodes, one that lacked 235 votes counted 280 and 54 before, and counts 278 and 0 now.

## Still open

A dropped vote that is fetched after all stays counted. A counter cannot fall, so each drop would have to wait 8 s to be counted, and a node that died meanwhile would never show it. That was not tried.

## Test

`TestListingAVoterDoesNotCountItsDroppedVotesAgain`. `TestAVoteThatIsDroppedAndThenHeldHidesNoLoss`, `TestAVoteThatFirstCameTooEarlyHasCome` and `TestInventedVotersTakeFewRowsOfTheCensus` guard the fix.
`TestADroppedVoteThatIsFetchedAfterAllIsNotCounted` is expected to fail.

## Cost

Up to about 2 MB in a flood of drops. Forged votes can shorten the census's past as 128 more voters would. Unlisted voters beyond those are counted twice as before.

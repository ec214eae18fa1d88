# Nobody was told of the votes that died with their voter's power

**Found by** the project's own tests.

## How it showed

A known issue: accepted votes that had reached no peer were in no count, and no stream heard of them.

## Cause

The number of owed votes is not synced, since no cast may wait for the disk. The next run knew that it had stopped uncleanly, but not when, and told nobody.

## Fix

A voter syncs a time up to which it may vote, beside the casts. After a power loss its next run marks those periods in the census, and every node reports them as `unknown`.

A kill does not do that. A busy voter nearly always owes a few votes, most of which have spread, so among thousands of voters every stream would be told `unknown` all the time.

## Test

`TestPowerLoss_StreamsAreToldOfAVotersLastSeconds`. The count stays unknown, so `TestVotesThatDieWithTheirVotersRecordAreCounted` is still marked.

## Cost

One more file, `votes.until`, which `dfdd41a6` ignores, and one synced write every 5 s while a node votes. The report comes 30 to 40 s after the votes at the earliest. Nodes of `dfdd41a6` neither report nor pass on the mark.

The first casts after a pause in voting are not covered until that write is done.

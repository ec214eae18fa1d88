# An edited `members` file took half a retired entry

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

An entry with no `seq`, or a seal with no hash, passed as an end at block 0. The node was ready with none of the key's five confirmed blocks.

## Cause

The file had a check of its own, which left `retired` out.

## Fix

An edited file goes through `Network.Check`, as a request does.

## Test

`TestEditedMembersAreCheckedAsTheAPIChecksThem`, which failed before. An older test's third case got a voter, since a file with no producer and no voter is now refused for that.

## Cost

None.

# A download was cut short when a compaction moved its block

**Found by** the tester of the clients (a model), as a lead.

## How it showed

One `GET` of a block was cut short during a pruning. That block may just have expired, but reading the code showed a race, and a test bore it out.

## Cause

A reader looked a block up and then opened its segment. If that had gone in between, it reported damage, though the block was whole in its new place.

## Fix

It looks again if the block has moved, as `Store.Read` does.

## Test

`TestAReaderFollowsABlockThatACompactionMovesUnderIt`.

## Cost

None.

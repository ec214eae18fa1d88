# A standby confirmed a block that every judge rejects

**Found by** the tester of the Go API (a model).

## How it showed

With `confirmations = 1` the standby's receipt confirmed it, so it could not be replaced, and every other stream of the key stopped there.

## Cause

The judge was skipped for each key that can sign on the node.

## Fix

Every header that comes from a peer is judged. A rejected one still raises the key's top, so its number is not signed again.

## Test

`TestAStandbyJudgesItsKeysBlocks`.

## Cost

A judge now also sees its node's own blocks when they are fetched back after a lost disk.

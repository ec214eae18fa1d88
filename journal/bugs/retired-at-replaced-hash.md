# The heads named a replaced block

**Found by** the tester of the operator's tools (a model).

## How it showed

A key's last block was replaced. The status and the checkpoint named the original. Retired at that hash, as the manual says, the key's confirmed block never reached a joiner, and no note said so.

## Cause

The head was the version that had been saved first, and the note was content with any held version.

## Fix

One function says which version stands: the last replacement, or else the first that was saved. Heads, checkpoints, polls and the note use it.

## Test

`TestHeadsNameAReplacementAndRetiringAtItsOriginalIsNamed`.

## Cost

None. It left [rivals](old-primary-heads-name-failed.md).

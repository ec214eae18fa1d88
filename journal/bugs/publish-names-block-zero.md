# `publish --retry` advised to wait for block 0

**Found by** the tester of the operator's tools (a model).

## How it showed

On a node that had started from a checkpoint above the first try, the command said that block 0 has the same bytes. The only advice that worked made a second block.

## Cause

The command replaces the node's text with its own, and had none for an unknown earlier number.

## Fix

It says to look for the block on another node first, as the API does.

## Test

`TestTheAdviceOnAFirstTryBeforeTheHistoryNamesNoBlockZero`.

## Cost

None.

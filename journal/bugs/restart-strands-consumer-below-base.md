# A restart stranded a consumer below the base

**Found by** the tester of the last fixes to the store (a model).

## How it showed

A consumer stood at a true position below a checkpoint, and another stream had fetched lower blocks. After a restart on a full store it was called astray, and got nothing.

## Cause

[A rule for positions in holes](astray-in-a-gap-releases.md) left out blocks that were fetched for a stream, and a restart forgets which those are.

## Fix

That rule is undone.

## Test

The tester's script. The rule's own test is marked, so CI fails if the rule returns.

## Cost

A wrong position in a hole releases blocks.

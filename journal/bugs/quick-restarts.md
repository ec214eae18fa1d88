# Restarted nodes never got some votes of their window

**Found by** a tester (a model), in simulation.

## How it showed

In `scenarios/quick-restarts.toml` at 600 nodes, one to three of some 270 restarted nodes never got a vote from the 2 s before their start.

## Cause

Traces of the slowest nodes showed three waits. A node polled a neighbour that had restarted too, took its empty tally for an idle network, and slept for a second. Its first fetch put over 2,048 votes in the queue, so it counted as short of CPU, and stopped fetching. And those votes paused for up to 2 s while it caught up on blocks.

## Fix

For its first 5 s a node polls every 200 ms, lets 6,144 votes wait, and verifies fetched votes without a pause for blocks.

## Test

The three tests of `internal/core/votes/restart_test.go`, and the scenario.

## Other options, and wrong guesses

Seed 1 passed once with no fix, after unrelated changes. So the measure was how late the last due vote came at each node.

## Cost

A node that starts while it is short of CPU gives up to 5 s of votes the same priority as blocks.

# A CometBFT node that was pulled out of its commit step stayed there

**Found by** a model, by reading. A test then showed it.

## How it showed

A node had two thirds of the precommits of round 0, and lacked the block. Two thirds of the prevotes of round 1 followed. It never committed that height.

## Cause

CometBFT enters the later round from any step, and forgets which block it waits for. It returns only at a new precommit of the deciding round, and catch-up brings only those that it has.

## Fix

The connector sees a commit round outside the commit step, empties that height's votes under the lock of consensus, and gives it the deciding ones anew.

Holding later votes back was not built. Consensus reads from a queue, so the connector cannot know that it has no commit when a vote's turn comes. A tally of its own could count a precommit that the application refuses, and would then halt the node.

## Test

`TestANodeThatIsPulledOutOfItsCommitStillCommits`.

## Cost

That node may miss a double vote of that height, and so not report it.

# A sentry's restart had transactions committed twice

**Found by** an independent tester (a model), on real processes.

## How it showed

A validator took 20 transactions a second, which failed in their blocks. After one restart of its only sentry, 6 to 41 were in two blocks.

## Cause

An entry was stamped at its first offer to a peer, as if it could not have left before. But it also leaves in the node's own proposal. The reactor held it while the sentry lagged, and then sent it with a stamp above its block.

## Fix

The node stamps the entries that `PrepareProposal` returns. Stamping when the block is executed was not built: it misses a block that another validator proposes again, and one that the node has yet to catch up on.

## Test

`WhatLeavesInAProposalIsStampedBelowThatBlock` failed without the fix.
The fixture `oneOfFour` now waits until its node has passed the step in which it proposes. Else the node, which proposes in one run of four, could stamp a test's first transaction. No expectation changed.

## Cost

A proposer hashes its block's transactions once more before it signs.

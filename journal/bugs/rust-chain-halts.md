# The Rust example chain halted within its stated faults

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

With three of four validators running, no round committed after two locked ones had restarted. And one proposal with a byte that is not UTF-8, in a field that the parser skips, halted it for good.

## Cause

A proposer repeated only a block whose prevotes it had in memory, while its lock is on disk. A block could be valid, and yet not fit into a commit, which holds text.

## Fix

A proposer repeats the later of its lock and the block with a quorum of prevotes. A valid block is text.

## Test

`a_validator_that_restarts_proposes_its_locked_block` and `a_block_that_no_commit_can_hold_is_invalid`. Both failed before, and both acceptance scripts pass.

## Cost

None.

## A lead

Read, not run: if two validators are locked on different blocks, and a voter of the later quorum is dead, the earlier one may never see that quorum. Tendermint passes such prevotes on, and the example does not.

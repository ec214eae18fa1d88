# A peer's copy that waits for the mempool comes back after its block

**Fixed.** **Found by** an independent tester (a model), by reading [the stamps](../cometbft-stamps.md). It was in no release.

## How it showed

In a test, a copy of a transaction waited behind a slow `CheckTx` while its block was committed, and failed there. It then entered the mempool, from which a validator would propose it again.

## Cause

A node looked a transaction up in its blocks, and only then waited for its turn and for the mempool's lock. The cache forgets a transaction that fails.

## Fix

The node looks again as the mempool calls `CheckTx`, if a block has been applied since. The mempool's lock is held then, so any later block takes the entry out. Posts take the same way.

## Test

`ACopyThatWaitsForItsTurnWhileItsBlockIsCommittedIsDropped` failed before.

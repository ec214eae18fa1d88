# Blocks that a minority confirmed after a removal never spread

**Found by** an independent tester (a model), on real processes.

## How it showed

A partition of 30 s fell in a change of validators. The small side had 30 blocks confirmed, at a limit of one a second. After the heal every reader of the large side lacked 20, with no gap.

## Cause

A witness counted only for as many blocks as the key could have made until 10 s after its removal. Replicas that have not heard of it go on giving receipts.

## Fix

The ceiling grows at the key's rate until the deadline. All that former keys add after their removals shares [one pool](../disk-shares.md). A partition that outlasts the deadline still excludes blocks, with `block_excluded`:
nothing tells them from blocks that a thief has just signed. [Most of that was fixed later](partition-outlasts-the-removals-hour.md).

## Test

`TestAllThatAMinorityConfirmsAfterTheRemovalSpreads`, `TestWhatFormerKeysAddSharesOnePoolAcrossRestarts`.

## Cost

With one accomplice a removed key goes on for an hour, within its rate and the pool.

# After a lost disk, a key named the first of two replacements

**Found by** the fixer of numbers (a model).

## How it showed

A key's last block was replaced twice, and expired. Its node lost its disk. The next block named the first replacement, so the confirmed one left the chain.

## Cause

Every node kept the first replacement as the key's latest header. Nothing in two such headers says which is the later.

## Fix

The store moves its latest header on while it holds both blocks, whose ages order them, and its journal keeps that order. A node that does not hold the block before its next polls its peers.

## Test

`TestAKeyNamesItsSecondReplacementAfterALostDisk`.

## Other options, and wrong guesses

Letting any held replacement displace the kept header is simpler. But a restart can bring a pruned first replacement back without the second, and would then undo the order. Never displacing a bare header was wrong too: in harsh seed 30861 that was of a rejected first replacement. I first polled only on a kept replacement or an unknown hash. Harsh seed 1689 then took its base's hash from a rejected successor, which named a version that had been replaced. And a poll first restarted the whole question about the key's place, which doubled a deferring standby's wait to 10 s.

## Cost

One round trip before such a key signs.

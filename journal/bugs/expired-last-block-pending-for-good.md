# A last block that had expired at the peers stayed pending

**Found by** an independent tester (a model).

## How it showed

A key's last block was unconfirmed for 100 minutes. Each repeat then got 504, with no note.

## Cause

The producer asked for its peers' bases only if the pending block lay below its head.

## Fix

It asks also if the block is past the window.

## Test

`TestALastBlockThatHasExpiredAtThePeersEndsItsWait`.

## Cost

Polls carry that key's head until it publishes again.

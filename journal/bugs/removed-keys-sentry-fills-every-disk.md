# A removed key's sentry filled every disk

**Found by** the tester of an earlier fix, a model, on real processes.

## How it showed

A key and its sentry heard late of its removal, and had 90 MiB of unconfirmed blocks. Every node then took most of those, and the new producer got `disk_full`.

## Cause

One holder other than the signer lifted the bound on what a removed key adds. The fault was never released.

## Fix

That now takes as many holders as a confirmation does.

## Test

`TestWhatARemovedKeyHasLeftWithTooFewReplicasStaysInThePool`.

## Cost

Beyond the pool for late blocks, a removed key's confirmed ones waited until that many of their holders were among a node's peers. That was [mended later](late-blocks-need-their-replicas.md).

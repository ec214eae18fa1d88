# Removing a busy producer deleted its confirmed blocks from every node

**Found by** an independent tester (a model), on real processes.

## How it showed

One of two producers had filled its share. Within 12 s of `PUT /v1/members` all its 31 confirmed blocks were gone from all four nodes, whose stores were half empty.

## Cause

`dropUnlisted` evicted the blocks of a key that had left the lists, if it had once outgrown its share or its room was needed.

## Fix

Eviction is gone, and with it a walk over all removed keys under one lock. The room is [divided at admission](../disk-shares.md). What an earlier release has evicted is still read, told to peers and sought.

## Test

`TestARemovedKeysBlocksStayInAFullStore`. The tests that demanded the eviction now demand that the blocks stay, and that their room is free once they expire.

## Cost

A removed key keeps its room for up to 90 minutes.

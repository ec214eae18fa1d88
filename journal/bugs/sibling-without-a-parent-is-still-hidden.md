# False downtime hid a sibling that has no parent

**Found by** an independent tester (a model).

## How it showed

A key forked at block 1, and the sibling's holder restarted with a clock that was 3 hours ahead. A reader on a node with a checkpoint got neither the sibling nor a conflict.

## Cause

Only [a held parent](slow-boot-clock-hides-a-sibling.md) bounded the downtime that a block came with, so every node took this one for expired.

## Fix

A held rival bounds it too, unless that is a replacement.

## Test

`TestAPeersDowntimeMakesNoBlockOlderThanItsRival`.

## Cost, and what is left

A block that has truly expired comes as a sibling if its number was lately signed again.
The false downtime still stands on a node that holds neither a recent parent nor a recent rival when it saves the block. To that node it looks just like an expired fork.

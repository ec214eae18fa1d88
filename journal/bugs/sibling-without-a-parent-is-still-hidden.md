# False downtime hid a sibling that has no parent

**Found by** an independent tester (a model). **Open.**

## How it showed

A key forked at block 1, and the sibling's holder restarted with a clock that was 3 hours ahead. A reader on a node with a checkpoint got neither the sibling nor a conflict.

## Cause

Only [a held parent](slow-boot-clock-hides-a-sibling.md) bounded the downtime that a block came with, so every node took this one for expired.

## Fix

Not yet applied: in `boundDowntime`, let a held rival bound it too, unless that is a replacement. With that the tester's case and the test pass. The fault suite was not run on it.

## Test

`TestAPeersDowntimeMakesNoBlockOlderThanItsRival` is expected to fail.

## That fix's cost, and what it leaves

A block that has truly expired comes as a sibling if its number was lately signed again.
The false downtime still stands on a node that holds neither a recent parent nor a recent rival when it saves the block. To that node it looks just like an expired fork.

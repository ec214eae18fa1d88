# A key that was deleted five hours earlier had new blocks delivered

**Found by** an independent tester (a model), on real processes. No release had it.

## How it showed

A node was restored from before the deletion, and its reader got five blocks that a thief had just signed. With more nodes than the network had, the thief reached every reader.

## Cause

A start took a removal that it had missed to be now, and so gave the key a new hour. And any key with a stored header was a former one for good, whose end follows most peers.

## Fix

The hour of a missed removal counts from when the node stopped. It still catches up on what most peers hold.
A deleted key is a former one for twice the retention from when the node learned of it, and then in no list. Dropping an older `[[retired]]` entry does not revive it.
A start without the file `listed`, as at an upgrade, counts from the key's last block.

## Test

`TestALongStopAcrossARemovalGivesTheKeyNoNewHour`. Forgetting the key was [later replaced](forgotten-key-hangs-its-reader.md).

## Cost

If most nodes are down for over an hour across a removal, a last block that only a minority holds is excluded, with `block_excluded`: they cannot tell it from a new one. Retiring the key at it brings it.

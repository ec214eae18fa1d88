# A key that was deleted from the network file stranded its confirmed blocks

**Found by** an independent tester (a model), on real processes.

## How it showed

A node was down for some seconds while the key was deleted. It got ready without 8 confirmed blocks that all its peers held, and its stream gave no event.

## Cause

Only `SetMembers` made former keys. Of a key in no list the node took nothing.

## Fix

However a key leaves the lists, it is a former one. At first a start took each key of which the store had a header, which [never ended](deleted-key-publishes-hours-later.md).
It also missed a node that had been down since before the key's first block. So the file `listed` keeps the network file's producers, and the times of recent removals.

A node that never listed the key still takes none of its blocks: on peers' word alone, they could bring in any key. It needs `[[retired]]` or `former`.
`TestAJoinerThatNeverListedADeletedKeyTakesItsBlocks` is expected to fail.

## Test

`TestAKeyThatIsDeletedFromTheFileIsAFormerOne`, `TestAKeyThatLeftTheFileWhileTheNodeWasDownIsAFormerOne`.

## Cost

Deleting a stolen key no longer stops it at once. Retiring it does. One more small file is written when the producers change.

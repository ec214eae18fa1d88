# A retired key could publish again once its blocks had expired

**Found by** an independent tester (a model), on real processes.

## How it showed

100 minutes after its retirement, the key's node was started with the old network file, and replaced blocks 3 to 5. Every honest node saved them, and every reader got them as siblings.

## Cause

A closed key's sibling needed witnesses only while another version of its number was held.

## Fix

It needs them below the base too. A block that a stream or a read asks for is still taken from any holder, since one archive may be the only one.

## Test

`TestAClosedKeyCannotReplaceItsExpiredBlocks`.

## Cost

None.

# After a long stop, a full node makes no room from quiet keys

**Found by** a tester (a model), on real processes.

## How it showed

A node with 24 MB stopped while it held 16 MB from three keys. It returned 200 minutes later, when three other keys had published 11 MB.
It kept the old blocks, which every peer had pruned, could not save the new ones, and was still unready after 100 s.

## Cause

The store's clock stands while the node is down, so such blocks go only if most peers begin above them. The node read that from its claims, and it has a claim only where it lacks something.
For a key with nothing new the digests were equal, and no peer told its head at all.

## Fix

Each pruning names the keys whose oldest block it kept only for lack of that word: room is needed, no consumer or confirmation holds the block, and it is past retention by the wall clock alone.
The node spoils its digests for up to 32 of those, each for up to a minute, and keeps the chosen peers' heads for the next pruning. The rule by which a block then goes is the same as before.

**Cost.** Only such a node's exchanges get longer, by the heads around 32 keys, and only until the blocks have gone. Earlier releases answer as they are.
A quiet key's blocks go from 90 minutes of age. Peers prune no sooner.

## Tests

`TestAFullNodeMakesRoomFromAQuietKeyAfterALongStop` and `TestAFullNodeMakesRoomFromMoreQuietKeysThanItAsksAboutAtOnce` fail without the fix.
`TestAFullNodeKeepsAQuietKeysBlocksForItsConsumer` and `TestAFullNodeKeepsAQuietKeysBlocksThatAreInMostPeersWindows` guard what must stay.
In the tester's case the node is ready after 6 to 7 s, whether the keys are idle, retired or deleted.

## A key over its share, in a store that is not short

Among peers of `f7e2ce67` the node still kept the quiet keys' blocks, and had `producer_over_share`. Outdated blocks went only if the store was short, or their own key was over its share.
But a key that goes beyond its part must leave an eighth free, which is just where short begins. So the live key stopped before the quiet ones were pressed. Newer peers probably hid that, by backing the key further.
Once any key has been refused, all outdated blocks now make room. `TestAKeyOverItsShareGetsTheRoomOfAQuietKeysOutdatedBlocks` shows that state in a store. The real run was not repeated, so this cause is inferred.

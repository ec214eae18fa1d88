# Keys that leave: runs that look the same

Each section names two runs that need different answers, and give the node the same evidence. A model wrote them, and a second reader has yet to check them.
[Sealed keys](sealed-keys.md) has the rule. In every case the node either takes the block or names it.

## An open key and one accomplice

`OneAccompliceCannotExtendARemovedKey`, `OneAccompliceCannotAddASiblingOfARetiredKey`.

1. The key's node and its replicas are cut off, have not heard of the removal, and confirm a block. All but one replica die. That one comes back within the retention and offers the block. The node must take it.
2. A thief signs the same block at the same moment, and gives it to one node, which offers it then. The node should refuse it.

The header, its age and the peer's head are the same. The trusted nodes were on the node's side in both runs, and saw the same. What does tell the runs apart is the operator's knowledge that the key was stolen, and `sealed` carries that: `OneAccompliceCannotExtendASealedKey`.

## Holders that return after the seal

`ABlockWhoseHolderReturnsAfterTheSealSpreads`, `ARetiredKeysSiblingsThatTurnUpAfterTheGraceSpread`.

1. A block is confirmed behind a partition, and all its holders are stopped for a day. They return and offer it.
2. The same nodes are hostile. They stop for a day, and return with a block that a thief has signed a minute ago. They give it the age and downtime of the first run.

A node that takes the block in the first run takes a thief's on any day. With `trusted_confirmations = false`, no trusted node has seen the block in either run.
With it on, two of them have, and are among the holders. But one of those may have lost its disk, and then one trusted node offers the block: just as in the second run, if the hostile one of five is among the thief's.
So trusted nodes do not end the case. Taking the word of two, in place of most, would narrow it to those runs. That was not built, since two could then add blocks to any key that has left.

## A return that the node was never given

`ARunningNodeThatWasNeverToldOfAKeysReturnGetsItsBlocks`.

1. The key is listed again on all the node's peers, publishes, and is removed again.
2. It never returns. The node's peers are the thief's, and send what they send in the first run.

Trusted nodes end this: `ANodeThatWasNeverToldOfAKeysReturnGetsItsBlocksOnTheTrustedNodesWord`. The row stays for networks without them.

## A key that a joiner never listed

`AJoinerThatNeverListedADeletedKeyTakesItsBlocks`.

1. The key was a producer, and its line was deleted before the node joined.
2. The node's peers have made the key up, and call it a former producer.

If the node took the blocks, anybody with a few nodes could publish. Trusted nodes end this: `AJoinerTakesADeletedKeysBlocksOnTheTrustedNodesWord`. So does `former` in the file. The row stays for networks with neither.

# A closed key's blocks were still stranded when their holders came late

**Found by** an independent tester (a model), on real processes.

Two holders of confirmed blocks were away while five other nodes removed or retired the key. In three cases the blocks never spread.

| case | cause |
| --- | --- |
| The key was retired above five siblings, whose holders were stopped for 70 minutes. | In the grace a witness counted only for what its head showed to be past the window, and heads leave out downtime. Jurors are not heard for a retired key. |
| The holders ran apart for 70 minutes. | They could fetch the other branch first, with a lowered age. Their heads then showed those numbers inside the window. |
| They were the key's first blocks, and the others restarted over two hours after the removal. | A key of which a node had no header had no log, so the store had no record of its deadline or its jury. |

**Fix.** In the grace a witness also counts by the age and downtime that it lists for each block. That gives a liar nothing, since it could put the same into its head. And a removal is recorded even if the key has no block.

**Tests.** `TestAClosedKeysSiblingsThatTurnUpInTheGraceSpread`, `TestARemovedKeysBlockSpreadsIfItsHoldersBehindNATReturnInTheGrace` and `TestARemovedKeysFirstBlockSpreadsThoughTheOthersRestartLongAfterTheRemoval`. Four modes of the tester's script failed without the fix, and pass with it.

**Cost.** The store keeps a record of some 300 bytes for each removed key that never published. So that those do not pile up, a node with over 4,096 former keys makes none, and the third case remains there.

**Open.** A retired key's siblings that turn up after the grace do not spread. Hearing jurors for retired keys would bring them in. But a juror that lies about ages sends the same bytes, so it could add siblings on any day, and retirement is the one remedy against that.
`TestARetiredKeysSiblingsThatTurnUpAfterTheGraceSpread` is expected to fail.

# A final end stranded blocks that every other node held

**Found by** an independent tester (a model), on real processes, in the first version of [a fix](../changes-of-producers.md), which lists the costs.

A key had left 100 minutes before. While a node was stopped for seconds, the key returned, had three blocks confirmed, and left again. The node never took them. Nor did one that had removed an idle key long before the others.

The end was final, whatever peers said. Yet it kept no thief out: an application that sent `former` back reopened it, and so did a restart if the store had no record of the removal.

**Fix.** No end is final. Most peers raise it if some that the node knew at the removal agree. After an upgrade the thief still got in, since blocks that had long expired made a start take the removal for a new one. Only unexpired ones do now.

**Tests.** `TestANodeThatMissesAKeysReturnGetsItsBlocks`, `TestNewcomersCannotExtendARemovedKeyThoughTheyAreMostPeers`, `TestExpiredBlocksThatAStartFindsGiveTheirKeyNoHour`.

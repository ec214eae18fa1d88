# Nodes that were each other's jury never took a returned key's blocks

**Found by** an independent tester (a model), on real processes.

A key was removed in a network of three, which grew to eight. 100 minutes later two of the three were stopped while the key returned, had blocks confirmed, and left again. Both then refused those blocks.

A juror that lacked the blocks counted as a no, though it had missed the same list.

**Fix.** A starting node follows most of its peers without asking the jury. [The options](../changes-of-producers.md#the-guards-that-stranded-honest-blocks).

**Test.** `TestNodesThatAreEachOthersJuryGetTheBlocksOfAReturnThatBothMissed`.

**Cost.** Those nodes see the same when a thief has most of their peers as they start, so he can then extend the key. Retiring it prevents that. `TestNewcomersCannotExtendARemovedKeyOnANodeThatStartsAmongThem` is expected to fail.

# Nodes that were each other's jury never took a returned key's blocks

**Found by** an independent tester (a model), on real processes.

A key was removed in a network of three, which grew to eight. 100 minutes later two of the three were stopped while the key returned, had blocks confirmed, and left again. Both then refused those blocks.

A juror that lacked the blocks counted as a no, though it had missed the same list.

**Fix.** A starting node follows most of its peers without asking the jury. [The options](../changes-of-producers.md#the-guards-that-stranded-honest-blocks).

**Test.** `TestNodesThatAreEachOthersJuryGetTheBlocksOfAReturnThatBothMissed`.

**The hole that this opened.** A thief with most of a node's peers could extend the key whenever that node started, though all its jurors said no. The developer of the fix (a model) saw that.

**Its fix.** Peers tell a start how long ago their own last one ended. Jurors that have been running since before the node's absence count again, if there are three.
`TestNewcomersCannotExtendARemovedKeyOnANodeThatStartsAmongThem` shows it. Counting every ready juror would need no change of the wire, but jurors that had been down too could then outvote a start: `TestJurorsThatMissedAReturnTooDoNotOutvoteAStart`.

**Cost.** Up to eight bytes in an answer to a start, in a network with former keys. Three running jurors that were never told of a key's return now keep its blocks from a restarted node too, as they do from each other.
They cannot be told from those that refuse a thief. Listing the key and removing it again mends them all: `TestNodesThatAreToldLateOfAKeysReturnGetItsBlocks`.

**Open** where fewer than three jurors ran meanwhile, as after a restart of the whole network. That is the very run which the first fix serves. Earlier releases do not tell the time, and so do not count.
`TestNewcomersCannotExtendARemovedKeyWhenAllOldNodesRestart` is expected to fail.

# A removed key's blocks were stranded if they turned up after its hour

**Found by** a developer (a model), in the simulator.

A minority confirmed a block, and was stopped for over 90 minutes across its key's removal. Or the majority was stopped, so that the hour was over when it returned. The block never spread.

After the hour only most peers could extend the history.

**Fix.** One juror that has removed the key is a witness for blocks and siblings that were published within an hour of when the node learned of the removal. The first such block opens a hearing of one hour. The store keeps it, and there is no second.

**Tests.** `TestABlockWhoseHoldersAreStoppedForLongAfterItsKeysRemovalSpreads`, `TestASiblingWhoseHoldersAreStoppedForLongAfterItsKeysRemovalSpreads`, `TestAMinoritysBlockSpreadsThoughMostNodesWereStoppedAcrossItsKeysRemoval`. On real processes, five nodes took the blocks of one holder that had been down for three hours, and refused them without the fix.

**The hole that this opened.** A juror that lied about ages could use the hearing to extend the key, on any later day, even if no node had ever been away.

**Its fix.** A hearing begins with a holder that is in some node's jury. So once the grace is over, a node that has the whole network for contacts asks them whether they miss a juror, and calls its hearing off if none does.
`TestAnOldPeerThatLiesAboutAgesCannotExtendARemovedKeyAfterItsHour` shows it. A node's own jury would not be enough to go by, since a late holder is in few juries, and reaches the other nodes through those (`TestALateHolderThatMostJuriesLackReachesAllNodes`).
It costs a flag, and one List to each contact, which is repeated at intervals that double.

**The hole remains** while a juror is missing, among earlier releases, and in a network of more than one neighbourhood. A liar can also keep the hearing, if it is hostile by the end of the grace. [No fix avoids that](../changes-of-producers.md#the-guards-that-stranded-honest-blocks).
`TestAnOldPeerCannotExtendARemovedKeyWhileAnotherIsMissing` is expected to fail.

**Open.** Holders that are in no jury, or that come after the hearing, are not heard. To hear them would leave a removed key no deadline. `TestABlockWhoseHolderReturnsAfterTheHearingSpreads` is expected to fail.

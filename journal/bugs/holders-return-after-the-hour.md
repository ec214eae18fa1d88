# A removed key's blocks were stranded if they turned up after its hour

**Found by** a developer (a model), in the simulator.

A minority confirmed a block, and was stopped for over 90 minutes across its key's removal. Or the majority was stopped, so that the hour was over when it returned. The block never spread.

After the hour only most peers could extend the history.

**Fix.** One juror that has removed the key is a witness for blocks and siblings that were published within an hour of when the node learned of the removal. The first such block opens a hearing of one hour. The store keeps it, and there is no second.

**Tests.** `TestABlockWhoseHoldersAreStoppedForLongAfterItsKeysRemovalSpreads`, `TestASiblingWhoseHoldersAreStoppedForLongAfterItsKeysRemovalSpreads`, `TestAMinoritysBlockSpreadsThoughMostNodesWereStoppedAcrossItsKeysRemoval`. On real processes, five nodes took the blocks of one holder that had been down for three hours, and refused them without the fix.

**Cost.** A juror that lies about ages can use the hearing to extend the key. [No fix avoids that](../changes-of-producers.md#the-guards-that-stranded-honest-blocks). `TestAnOldPeerThatLiesAboutAgesCannotExtendARemovedKeyAfterItsHour` is expected to fail.

**Open.** Holders that are in no jury, or that come after the hearing, are not heard. To hear them would leave a removed key no deadline. `TestABlockWhoseHolderReturnsAfterTheHearingSpreads` is expected to fail.

# A standby never reported a lost block that it had passed

**Found by** a tester (a model), with the acceptance script `cold-standby-never-reports-a-passed-lost-block`.

**How it showed.** A primary died with the only body of a rejected block. A node that had passed the block got the signer. Its publishes stayed pending for good, with no note.

**Cause.** A key's node found a lost block by its hole, and a passed block leaves none. Its requests named the block, so replicas waited for a body that it lacked too.

**Fix.** While a block is late, its producer seeks the bodies of the passed predecessors that its request needs. One that is sought in vain is a lost block.

**Cost.** After such a failover the new node fetches the key's passed blocks inside the window, if a publish is 1.6 s late.

**Test.** `TestColdStandby_ReportsALostBlockThatItHasPassed`.

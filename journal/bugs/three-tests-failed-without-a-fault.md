# Three tests failed without a fault of the node

**Found by** a model, in a full CI.

**Slow readers.** `TestSlowReadersTakeLittleMemoryAndGetTheWholeBlock` measured up to 46 MiB for a limit of 16. A heap profile showed the parity of the 32 MiB block, which workers were still computing after the publish had returned.
The test now waits for them before its first measurement. It then measures 11 to 13 MiB in 45 runs, as `dfdd41a6` does, and the limit is unchanged.

**A gap for a lost body.** In seed 307 of `TestDeliveryThroughRandomFaults`, the only node with the body of a rejected block lost its disk. Seven others had passed the block by its header.
A reader on a node that signs for the key got a gap, as [documented](../../docs/protocol/chain.md#passed-blocks): such a node passes no block. The checker took the headers for copies, and called the gap false.
It now counts a header without a body only if the reader's node would pass that block too. A body anywhere in reach makes a gap false, as before. No second reader has judged this yet.

**A clock carried across a restart.** `TestAPeerThatHasRestartedSinceTakesWhatLeftAfterItsFailure` once saw a repeat committed. It moved a reading of the node's clock to the restarted node's clock as if answers took no time.
On a busy machine that can move the time from before a failure to after it, and the node then rightly takes the copy. A delay of 100 ms at that point gave the same chain in 2 of 12 runs. The log of the first failure cannot prove that it had this cause.
The test now notes when it asked and when it was answered, and lets each time err away from the failure. It expects the same chain.

# With five trusted nodes, a lost disk signed a confirmed number again

**Found by** a tester (a model), with the acceptance script `trusted-majority-lets-a-lost-disk-sign-a-confirmed-number`.

**How it showed.** Two of five trusted nodes confirmed block 3 and went down. The producer lost its disk, started with the other three, said 404 for block 3, and had other bytes confirmed with that number.

**Cause.** Two confirm and three start, so the two sets need not meet.

**Fix.** If a key's latest header was not signed on this disk, the key signs only once all but one of the other listed nodes have answered a signed question about its head.
An answer counts when the node has a header as high as the one that it names. So both nodes that confirmed a block cannot be left out, and one liar holds nobody. All answers must come within one round of 5 s.
The same question works through sentries, and `dfdd41a6` answers it. Meanwhile a read above the key's head gets `not_ready`.

The hold needs no record: the store already says whether it made the latest block, so it outlives a restart and going back. Counting the start's own answers was the other option. It would have missed a running standby, and validators have those answers only during a start.

The fix had a bug of its own, which a run with faults on real processes found. Such a read asked the node why it was not ready, got no error, and panicked in its handler. `TestLostDisk_ReadAboveTheHeadIsNotReady` shows that.

**Cost.** One round trip before the first block after a restore or a failover. With two of five down, that block needs `force-ready`, again after a restart that comes before it. The CometBFT connector asks for no trusted confirmations, and so is not held. Votes never wait.

**Left.** A key that no answer knows, as before its first block has spread, and an old disk of which no peer shows a later header, still need a guard. So do networks that need fewer than two trusted receipts.

**Tests.** `TestLostDisk_SignsOnceAllButOneTrustedNodeAnswer`, the other tests beside it, and the connector's `TestProposal_WaitsForNoSilentTrustedNode`.

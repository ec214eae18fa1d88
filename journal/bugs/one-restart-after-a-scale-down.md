# One restart after a scale-down stayed at `no_quorum` beside ready peers

**Found by** a tester, a model, with the acceptance script `restart-after-a-scale-down-hangs`.

**Cause.** The nodes that left are remembered for an hour, so only ready peers can be a quorum. Those of one public /24 counted once, and a network with `confirmations = 0` needed three. The script's third case needs `977975b4`, which no longer shares a network with this release.

**Fix.** With `confirmations = 0` one ready peer is enough, as with 1. The checker's and the audit's rules say the same. Remembered peers at public addresses count by key if a bootstrap node is among the ready ones, or has an address in their subnet.

**What failed.** Counting all remembered peers by key, or doing so on a node with no other bootstrap node. Three keys on one machine that have become contacts would be a quorum, which `TestAQuorumOfReadyPeersIsThreeInDistinctSubnets` refuses.

**Cost.** Contacts in a bootstrap node's /24 are a quorum by themselves. With `confirmations = 0`, so is one ready peer that is in no minority.

**Test.** `TestOneRestartAfterAScaleDownNeedsNoOperator`.

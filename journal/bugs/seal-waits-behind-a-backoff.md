# A seal took minutes to reach running nodes

**Found by** a tester (a model), with the acceptance script `seal-takes-minutes-to-reach-running-nodes`.

**How it showed.** While a removed key went on publishing, nodes followed its seal up to 212 s late.

**Cause.** The pause between rounds that ask all trusted nodes doubled while sums differed, and nothing ended it. An open key's blocks, or a fact that a node cannot hear from most, make them differ.

**Fix.** An answer has a second sum, of only the entries that shape the lists. When that changes to another than the node's own, the pause begins anew. For `dfdd41a6` the first sum stands in.

**Cost.** A hostile trusted node, or one of `dfdd41a6` while a removed key publishes, makes its callers ask all five every 5 s.

**Test.** `TestTrustedList_SealIsNotDelayedByDifferingSums`.

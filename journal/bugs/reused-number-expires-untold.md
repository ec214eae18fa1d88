# A block that reused an expired number expired untold

**Fixed where two trusted nodes have saved the block.** **Found by** a model, in the chain's test world. It was a known issue.

**How it showed.** A standby behind a partition confirmed blocks whose numbers the other side had pruned. A node that was down for their whole retention told its reader nothing.

**Cause.** No header proves such a fork, so peers pass no record of it on. [A vote of contacts failed](../expired-forks.md#records-that-no-header-proves).

**Fix.** A trusted node names a sum of its records in each answer about keys, and a node takes a record that two of them state. Asking only at a start would miss a node that returns when the block is too old to fetch and not yet pruned.
Trusted nodes state what they have learned too, since a running node polls only two.

**Cost.** One more question, which is asked only where such a record exists. Two hostile trusted nodes can have a false conflict or gap reported.

**What remains.** Without trusted nodes, a record that one peer shows is the same bytes as a main line's block that a liar calls a branch's end. `TestAnUncontestedSiblingThatExpiredOnOtherNodesIsTold` still fails as expected.

**Test.** `TestReusedNumbers_TrustedNodesTellOfAnExpiredSibling` fails without it. `TestReusedNumbers_NeedTwoTrustedNodes` has the bound.

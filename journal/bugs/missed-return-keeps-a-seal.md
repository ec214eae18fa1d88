# A node that missed a key's return kept its seal

**Found by** a tester (a model), with the acceptance script `node-that-missed-a-return-keeps-the-seal`. It came with the fix of [the withdrawn seal](withdrawn-seal-opens-a-key.md), and was in no release.

**How it showed.** The trusted nodes sealed a key at 5, listed it again, and rotated it out at 10. A node that was down meanwhile became ready, and never got the confirmed blocks 6 to 10.

**Cause.** A stored seal ended only if the node itself saw the key as a producer.

**Fix.** The key's state notes that most trusted nodes have stated the seal. They go on stating it until the key is a producer. So once they say that the key has left and is not sealed, it has returned in between,
and the node drops the seal unless its own lists have it. The key gets no new time: only the ends that most trusted nodes hold let blocks in.

Two other rules were rejected. To end every seal that they deny would open a key that only this node's operator had sealed. To end it when they leave the key out would end the seals that overflow a statement.

**Cost.** One flag in the stored state, which `dfdd41a6` ignores. If most trusted nodes lose their disks together, or run `dfdd41a6`, after the entries were taken out of their lists, the seal falls back to one by time.
A node that had the seal in its own lists, and has no trusted nodes, still has to be given a list in which the key has returned.

**Test.** `TestSealEndsOnANodeThatMissedTheKeysReturn`. `TestSealStaysThatNoTrustedNodeHasStated` holds the other side.

## Two more cases

A tester (a model) found them on real nodes. A seal now [ends on evidence of the return](../seal-ends-on-evidence.md), which replaces the rule above and mends both.

- Of three trusted nodes, one had been replaced and one was down. Only the two old ones could deny the seal, so a node that had missed the return lacked confirmed blocks, at times until a restart (`one-new-and-one-down-trusted-node-keep-a-seal`). `dfdd41a6` was right.
  The tests are `TestSealEndsThoughTrustedNodesChange` and `TestSealEndsOnceItsLastWitnessesAreBack`.
- One lost disk among three lifted a seal without entries, if another had been down while they stood. A thief's block came (`one-lost-disk-lifts-a-seal`).
  The tests are `TestSealOutlastsOneLostDiskAndOneAbsence`, `TestSealOutlastsTheOnlyTrustedNodesDisk` and `TestSealOutlastsAnEarlierReturn`.

Each of those tests failed before.

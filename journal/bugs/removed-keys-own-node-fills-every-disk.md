# A removed key's own node filled every disk

**Found by** an independent tester (a model), on real processes, in the first version of [a fix](../changes-of-producers.md), which lists the costs.

The node heard of its key's removal last, and had published 90 MiB that nobody took. Then every node took them, and the new producer stopped after 10 MiB.

Once it had removed the key, that node was a witness, and passed on its part of the room.

**Fix.** A signer's part does not count: what only it holds was never confirmed.

**Test.** `TestWhatOnlyARemovedKeysOwnNodeHoldsStaysInThePool`.

# A returner that missed a list did not take a retired history that fitted

**Found by** an independent tester (a model), on real processes.

While a node was stopped, one of two keys became the only one, published 70 MiB and was retired. The node stopped at half of its 100 MiB, among peers with more room or of `f7e2ce67`.

From such peers a key got only the part that it had under a list which this node saw.

**Fix.** That bounds a closed key's earlier blocks only if the node has seen the key publish beyond its share. The store keeps that fact.

**Tests.** `TestAReturnerThatMissedAListTakesAHistoryThatFits`. `TestAKeyThatWasSeenToOutgrowItsShareGainsNothingByLeaving` has the other side.

**Cost.** A node that was away while a key was greedy takes that history too, if all of it fits. So does any node from an accomplice that lies about ages. An eighth of the room stays free.

# A returner that missed a list does not take a retired history that fits

**Found by** the tester of an earlier fix, a model, on real processes. **Open:** no fix has been tried.

While a node was stopped, one of two keys became the only one, published 70 MiB and was retired. The node stopped at half of its 100 MiB, among peers with more room or of `f7e2ce67`.

From such peers a key gets only the part that it had under a list which this node saw. Left to try: give a retired key the bound that a joiner would.

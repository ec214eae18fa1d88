# Answers of `pending` froze the node

**Found by** a tester (a model), with the acceptance script `pending-answers-freeze-the-node`.

**How it showed.** With 4,000 blocks pending and 900 callers whose waits ended together, another producer's blocks took over 10 s.

**Cause.** Each answer's advice took the node's whole status on the event loop, which recounted the receipts of every pending block.

**Fix.** The advice takes only the keys' obstacles, and those go by each key's lowest and highest pending block. The blocks between are not asked about again, so their receipts were stale anyway. That costs nothing, and needs no cache.

**Test.** `TestStatus_CostIgnoresPendingBlocks`.

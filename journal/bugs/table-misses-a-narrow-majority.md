# A node stays ready without a block that a narrow majority holds

**Found by** the fixer of [rare failures](../rare-failures.md), a model. **Open.**

Eight of 15 nodes hold a block, but only four of the ten in one node's table. That node goes by its table, and stays ready.

It gets the same answers if the nodes outside its table lack the block, and then it must stay ready, or a minority could stop it. No fix was built.

`TestANodeIsBehindThoughItsTableMissesANarrowMajority` is expected to fail.

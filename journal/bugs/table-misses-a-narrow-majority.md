# A node stays ready without a block that a narrow majority holds

**Found by** the fixer of [rare failures](../rare-failures.md), a model. **Open.**

Eight of 15 nodes hold a block, but only four of the ten in one node's table. That node goes by its table, and stays ready.

It gets the same answers if the nodes outside its table lack the block, and then it must stay ready, or a minority could stop it.

A second reader (a model) broke this proof: the answers differ, since the contacts that lack the block know more holders, and are unready themselves. Counting only ready contacts was built, and passed the test below. But unready nodes then kept each other unready, and `TestANodeStaysBehindForAWhileWhenTheMajorityNarrowsToAThird` failed. **Left to try:** leave out only a contact which says that most of its whole table is ahead.

## A fix that failed

We built a rule by which over a third of the peers make a node unready. That passed the test below, and failed `TestANodeStaysBehindForAWhileWhenTheMajorityNarrowsToAThird`: a minority then keeps a node unready.
It would also only move the fault, to a table that has three of the eight. Asking more nodes cannot help here, since this one cannot reach them.

## Test

The test first failed for another cause. Its nodes dropped their own requests, and so took the holders for peers that serve nothing. They now defer the block, and a node that knows all the holders must be unready.

`TestANodeIsBehindThoughItsTableMissesANarrowMajority` is expected to fail.

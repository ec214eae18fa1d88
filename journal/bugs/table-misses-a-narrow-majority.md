# A node stays ready without a block that a narrow majority holds

**Found by** the fixer of [rare failures](../rare-failures.md), a model. Fixed, unless most of the contacts cannot tell either.

Eight of 15 nodes hold a block, but only four of the ten in one node's table. That node goes by its table, and stays ready.

It gets the same answers if the nodes outside its table lack the block, and then it must stay ready, or a minority could stop it.

A second reader (a model) broke this proof: the answers differ, since the contacts that lack the block know more holders, and are unready themselves. Counting only ready contacts was built, and passed the test below. But unready nodes then kept each other unready, and `TestANodeStaysBehindForAWhileWhenTheMajorityNarrowsToAThird` failed.

## Fix

A node sets `trails` in its Heads while its own peers' heads show it to be too far behind. If such a peer has all that the asker has, the asker lacks the same block.
So one long holder makes a node behind, once most of its other peers trail in that way.

- The flag rests on heads alone, never on other flags, so no two nodes keep each other unready.
- The holders and most of the rest are always over half of all, so no minority gains a say.
- Leaving those peers out of the count was not built. Near half, some samples always err upwards, and that would lower everybody's threshold.

## Cost

One bit that earlier releases ignore, and one more tally in each review of a node that suspects a lag. We killed two, three and four of the eight holders, in six runs each.
The seven nodes that lacked the block were then unready for 15.0, 12.9 and 9.3% of the next 90 s. Before, it was 14.8, 12.7 and 9.1% (simulated). At the exact tie, one node of another run was unready 30 s later.

## What is left

The node stays ready if it knows no holder, or if half of its other peers do not say that they trail. They may run an earlier release, miss the majority too, or lack something that the node has.

## A fix that failed

We built a rule by which over a third of the peers make a node unready. That passed the test below, and failed `TestANodeStaysBehindForAWhileWhenTheMajorityNarrowsToAThird`: a minority then keeps a node unready.
It would also only move the fault, to a table that has three of the eight. Asking more nodes cannot help here, since this one cannot reach them.

## Test

The test first failed for another cause. Its nodes dropped their own requests, and so took the holders for peers that serve nothing. They now defer the block, and a node that knows all the holders must be unready.

`TestANodeIsBehindThoughItsTableMissesANarrowMajority` and `TestAMajorityOutOfSightCountsInTimeAndOnlyWhileItLasts` failed before the fix.
`TestAMinorityThatSaysItTrailsMakesNoNodeUnready` and `TestPeersThatTrailForABlockWhichTheNodeHoldsDoNotMakeItUnready` hold its bounds.
`TestANodeAmongEarlierReleasesIsBehindThoughItsTableMissesAMajority` is expected to fail.

## With no holder in sight

A node that reached no holder stayed ready, though all its peers trailed. Most of a panel that trail, and have all that it has, now make it unready. One such answer starts a census.
With the usual 1.5 s of polls on top of the peers' own, that took 10.3 s, so it acts once the panel has answered. `TestANodeThatKnowsNoHolderIsBehindIfItsPeersTrail` failed before.

The cost is a panel of Digests each second while a peer says that it shares a lag, and a status that names no producer. If half of its peers do not trail and it knows no holder, all that a node hears is what it would hear beside a minority, so that case stays.

# A start spared a backlog that the node had itself confirmed

**Found by** a tester, a model, with the acceptance script `two-listed-nodes-spare-a-confirmed-backlog`.

**How it showed.** Of two trusted nodes one produced, and the other lost its disk. It was ready in 5 s without 16 of 19 confirmed blocks.

**Cause.** The count of nodes that may have had a backlog left out the node itself. The count without trusted nodes had the same mistake, which shows after a restore with `confirmations = 2`.

**Fix.** The node counts itself in both, since it cannot tell an old disk from its latest.

**Cost.** A listed key needs one accomplice fewer to prolong a start.

**Test.** `TestAStartSparesNoBacklogThatItMayHaveConfirmedItself`.

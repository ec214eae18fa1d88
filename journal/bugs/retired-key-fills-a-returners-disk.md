# A retired key fills a returning node's disk

**Found by** the tester of an earlier fix, a model, on real processes.

After its retirement, the backlog of the only producer took 88 of 100 MiB on a node that had been away, and that became unready.

A key keeps its part across changes of members, and one saved block earns it the whole room. A fix pulls against that of [the added key](added-key-strands-a-returner.md).

**Fix.** An earlier part gives no room by itself. It only bounds what a witness can pass on, and peers with larger disks pass on little. The key now gets 50 MiB.

**Test.** `TestARetiredKeysBacklogOnLargerDisksLeavesAReturnersProducerItsPart`. Costs and other options are in [the decision](../changes-of-producers.md).

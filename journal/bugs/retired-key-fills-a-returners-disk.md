# A retired key fills a returning node's disk

**Found by** the tester of an earlier fix, a model, on real processes. **Open:** no fix has been tried.

After its retirement, the backlog of the only producer took 88 of 100 MiB on a node that had been away, and that became unready.

A key keeps its part across changes of members, and one saved block earns it the whole room. A fix pulls against that of [the added key](added-key-strands-a-returner.md).

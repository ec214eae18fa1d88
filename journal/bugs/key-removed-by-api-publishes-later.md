# A key that the application removed still publishes hours later

**Found by** the tester of an earlier fix, a model, on real processes.

With six accomplices against four nodes, all saved five new blocks, five hours after the removal.

Such a key stays a former one for good, and most peers decide its end with no deadline. To forget it would bring [another bug](forgotten-key-hangs-its-reader.md).

**Fix.** After the hour, peers that still list the key have no say. That alone passes the case, but a thief need only remove the key on his nodes too. So they also need a third of the peers that the node knew at the removal.

**Tests.** `TestMostPeersCannotExtendARemovedKeyAfterItsHour` and `TestNewcomersCannotExtendARemovedKeyThoughTheyAreMostPeers`. Costs and other options are in [the decision](../changes-of-producers.md).

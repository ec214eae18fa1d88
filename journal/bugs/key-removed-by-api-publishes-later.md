# A key that the application removed still publishes hours later

**Found by** the tester of an earlier fix, a model, on real processes. **Open:** no fix has been tried.

With six accomplices against four nodes, all saved five new blocks, five hours after the removal.

Such a key stays a former one for good, and most peers decide its end with no deadline. To forget it would bring [another bug](forgotten-key-hangs-its-reader.md).

`TestMostPeersCannotExtendARemovedKeyAfterItsHour` is expected to fail.

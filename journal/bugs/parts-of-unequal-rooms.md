# A peer's part was wrong for a node with less room

**Found by** an independent tester (a model), on real processes, in the first version of [a fix](../changes-of-producers.md), which lists the costs.

A joiner with 48 MiB gave seven eighths to a retired history of 112, and became unready. A returner with 100 MiB, among peers with 125, stopped at 57 of 70. A greedy key got 51 of 100 MiB, and the other lost its half.

The node copied the part that a key took on larger disks. That is too much of a history that can never fit, and too little of one that can.

**Fix.** Peers tell their room. From larger ones, and from earlier releases, a history from before a change is taken only if all of it fits.

**Tests.** `TestAJoinerWithLessRoomThanItsPeersTakesARemovedKeysHistoryOnlyIfItFits`, `TestARetiredHistoryThatFitsIsTakenFromPeersWithAnyRoom`.

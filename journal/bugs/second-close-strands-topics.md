# A second Close of an old server stranded a later one's topics

**Found by** a tester (a model), from the code of [an earlier fix](topic-outlives-its-server.md). No release has it.

**How it showed.** Two servers ran and closed in turn, and the first was closed again. A third then said that only the Go program could leave the topic.

**Cause.** Each `Close` left its set of topics for the next server, and so replaced the later set.

**Fix.** A set is released once.

**Test.** `TestASecondCloseOfAnOldServerKeepsALaterOnesTopics`, which failed before.

**Cost.** None.

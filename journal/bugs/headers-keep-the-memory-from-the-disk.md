# A start on a slow disk did not end while blocks kept coming

**Found by** the fresh schedule `603004577`. A model traced it.

**How it showed.** A node with syncs of 0.3 s had caught up, and stayed unready until its disk recovered. A block came every 0.8 s.

**Cause.** A start ends only once the disk has the peers that it remembers. The keeper writes one change at a time, and always took new headers first. By the end of each such write another was due.
The same order could keep a key's departure, and the marks of pushes, from the disk.

**Fix.** The kinds of change take turns. A pruning still goes first.

**Test.** `TestStart_EndsThoughHeadersComeFasterThanTheDiskWrites`, and that schedule.

**Cost.** On such a disk a header without its block can wait for up to five other small writes.

# A relay that has just restarted cannot know what it has pushed (open)

**Found by** a reviewer of the code (a model), and by the schedule 151500047s.

**How it shows.** A node relays a block, or its hints, and dies before it has recorded that, or comes back on an old disk. The same bytes come again, and it pushes up to its bound once more.

**Why it stays.** Take two runs. In one the node has relayed the block before its crash, and in the other it never saw it. Its disk is the same in both, and so is all that it
is sent afterwards, since only the sender knows. So it acts alike in both. Either it exceeds its bound in the first, or it relays no key's next block after any restart.
A sync before each relay would tell the runs apart, unless the disk is old, as in that schedule. It would add a sync to every hop of every block, and was not built.

**Tests.** `TestABlockThatNoPeerNamesIsNotRelayedAgainAfterARestart`, and 151500047s in `TestSchedulesThatAreStillOpen`.

# One stream walked down the chain below a checkpoint, and held up all replays

**Found by** a tester, a model, in the clients' record under random faults, and then with no fault, on 12 nodes of 12. `f7e2ce67` has it too.

**How it showed.** A node had begun at a checkpoint after block 86, and had an open stream. Block 56 was replaced. The stream then got 55, 54, 53 and so on, one a second, as `possible` siblings.
A replay on that node got no block and no gap meanwhile.

**Cause.** The node cannot prove that those blocks are the reader's own ancestors while it lacks 57 to 86, so the stream asks for each one's parent.
Its lease was renewed in place, at the head of the producer's queue. So neither the replay had a turn, nor the search for 57 to 86 that ends the walk.

**Fix.** A lease that moves to a lower number goes to the back of the queue.

**Test.** `TestAnAskerThatWalksDownFromParentToParentTakesTurnsWithOthers` fails without it. In the tester's case all six replays are now whole.

**Cost, and what is left.** A reader that follows a side branch downwards waits for the other streams' turns at each block.
A second tester measured that beside a replay that kept asking for blocks that were gone. Twelve blocks took 22 to 25 s where they took 13, and 108 s behind a sentry where they took 14. With a dead peer too, only one came in 60 s.
The replay's gap came after 3 s, where it took 35. The fix stays, since the old stall needed no gap and grew with the history.
In the tester's case the open stream still got up to two earlier blocks, marked `possible`, before the proof came. The known issues list such repeats below a checkpoint.

## Parents are asked for by hash while they queue

Any order of one search at a time makes somebody wait. But a parent has a known hash, and the search that serves reads by hash runs beside the other. A lease that names a hash and is not first in the queue now uses it too.
It is left to keys that are still producers, and only finds: a gap still takes the full search. A longer turn for the walker was the other option, and would have brought back part of the stall. It was not built.
`TestAReaderGetsABranchFromBelowACheckpointWhileOtherStreamsSeekWhatIsGone` has a replay and a dead peer. It fails without this, and with it 13 blocks come within 15 s, simulated. Real processes and sentries were not measured again.

# A restarted voter's first votes are lost after clocks are set back (open)

**Found by** a tester (a model), on real processes whose clocks it shifted.

All clocks went back 62 s, and 8 of 11 nodes restarted. In 5 starts of 30, the voter's first 1 to 6 votes were acknowledged, and never reached the nodes that had kept running.
By reading, it casts before any peer that knows the free lap has answered. No fix was tried.

**Test.** `TestAVoterThatFirstHearsRestartedPeersIsHeardAfterAllClocksAreSetBack` is expected to fail.

# Fast relays that a partition had just cut off broke the bound on a block's mean

**Found by** random schedules (142001459f, 59300081f, 59300294f), and by an independent tester (a model).

**How it showed.** A producer and two to four fast relays are cut off from 40 nodes, 0.2 s before a block. In 13 runs of 24 they uploaded 5.5 to 9.2 block sizes each, where 5 are allowed.

**Cause.** A relay stopped at beta + 1 block sizes if it had seen too few others, but only once a far round trip had passed. Until then it held back only if it had seen none.
A gigabit link sends 20 block sizes in that time.

**Fix.** It holds back from the start, and goes on as soon as enough relays have shown. All 24 runs keep the bound.

**Tests.** `TestFastRelaysThatAreCutOffJustBeforeABlockKeepItsMean`, of whose six runs four failed.
`TestARelayThatSeemedAloneGoesOnAsSoonAsAnotherShows` pinned the old rule. It is now `...AsSoonAsEnoughOthersShow`, and asserts both sides.

**Cost.** `larkspur` at 600 nodes without votes, seeds 1 and 2: the p95 rose from 0.428 and 0.431 s to 0.435 and 0.439 s, and the median by 9 to 20 ms.

## After most nodes restart

Seed 1882 had the same symptom. Of 15 nodes, 12 were starting, and the reachable ones declined to relay. In a test that restarts 12 of 15 just before a block of 64 KB, 4 runs of 300 had a mean of 5.2 to 5.9.

**Cause.** A relay judged whether the others were enough by counting one block size for each member. With its manifests and the top-ups, such a copy took two.

**Fix.** One function, `keepMean`, counts the stripes that are really pushed, for both the hold-back and the top-ups. None of the 300 runs fails.

**Test.** `TestABlockKeepsItsMeanAsMostNodesRestart` has those four.

**Cost.** None in `dead-delegates` at 400 nodes: the p95 was 0.458 and 0.485 s before, and 0.452 and 0.480 s after.

# All nodes insist on the first holder of a block that was held up (open)

**Found by** the schedule 63000189, when timing moved. A developer (a model) traced it by its messages.

**How it shows.** At beta 1, the ten nodes that sent a small block uploaded 3.17 block sizes in the mean, where 3 are allowed.

**Cause.** Its signer corrupted all that it sent for 2 s, so no relay pushed any of it. After 2 s every Pull insists, and a holder may no longer send it elsewhere.
One node then sent 19 block sizes. Many askers got three copies, presumably from the hedge, which had doubled in the failed rounds.

**Fix.** None was tried. The 2 s and the hedge's rounds could count from a block's first genuine shred.

**Test.** 63000189 in `TestSchedulesThatAreStillOpen`. `TestARivalThatNobodyServesHoldsUpNoBlock` still holds that seed to every other kind of rule.

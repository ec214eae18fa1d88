# All nodes insisted on the first holder of a block that was held up

**Found by** the schedule 63000189, when timing moved. A developer (a model) traced it by its messages.

**How it showed.** At beta 1, the ten nodes that sent a small block uploaded 3.17 block sizes in the mean, where 3 are allowed.

**Cause.** Its signer corrupted all that it sent for 2 s, so no relay pushed any of it. A node insisted 2 s after its first Pull, and a holder may then no longer send it elsewhere.
Those 2 s are for other holders to appear, but they had passed before there was a first. One node then sent 19 block sizes.

**Fix.** They count from the first Pull that brings a true shred, *busy* or *elsewhere*.

**Tests.** `TestNobodyInsistsOnTheFirstHoldersOfABlockThatWasHeldUp`. `TestARivalThatNobodyServesHoldsUpNoBlock` holds the schedule to all promises again.

**Cost.** A node that reaches only one holder of such a block can wait 2 s longer. It still insists once the block is 8 s old.

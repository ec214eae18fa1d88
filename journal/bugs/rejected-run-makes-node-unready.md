# A run of rejected blocks made a node unready

**Found by** an independent tester (a model), with the case `rejected-run-makes-node-unready`.

## How it showed

With 300 rejected blocks and a judge of 50 ms, `/readyz` failed over 400 times of 450, and the judge was asked 25,000 times.

## Cause

The node remembered 64 rejections, and each round listed more. A forgotten header became a want until its verdict came. That counted as the peer's service, so the next round followed at once, and as an overdue block.

## Fix

- A listing of a header with no verdict is neither service nor needed. The verdict completes it later, for the peers that listed it. Until then their claims neither expire nor are exhausted, so a slow judge cannot make a start end early.
- Above a rejected block, one with no verdict makes a running node behind only after 7 s.
- All keys share a memory of at least 65,536 rejections, beside 64 each. Readiness does not depend on it: it only spares the judge.
- The survey of a run is service only up to a claim's target. A run that kept growing had kept a start open even with an instant judge.

## Test

`TestAGrowingRunOfRejectedBlocksHoldsUpNeitherARunningNodeNorAStart`, with judges of 0, 50 ms and 1.5 s, each with and without the shared memory. It counted 29,957 questions about 401 blocks before, and allows 411.

## Cost

Up to 131,072 entries of 16 bytes, and their maps, on a node that rejects so many. A pushed block that is accepted costs two more lookups in empty maps, which was not measured.

## Other options, and what is left

- A larger memory alone would move the limit to 22 minutes of one key at its rate.
- Not counting a pending block at all would end a start while the judge is down.
- The first form excused pending blocks only up to the highest rejected number. With a judge of 1.5 s and a growing run, the node was unready after 9.3 s.
- A rejected block that is fetched, because an accepted one follows, is still awaited. It comes like any other, and the stream cannot go on without it.

# A node stayed ready without an unlisted producer's block

**Found by** earlier work, as a test that failed on 1 of 30 seeds; traced by the reviewer of the record (a model).

## How it showed

`TestANodeIsBehindInTimeWhenABareMajorityHoldsAnUnlistedProducersBlock` failed on 1 of 90 seeds. After [the main fix](bare-majority-noticed-late.md) it failed on 1 of 300.

## Cause

The census began only once a peer said that it had held the block for long. A sample of ten could miss all such peers, which cost a second that the 10 s do not have.

## Fix

For an unlisted producer the census begins as soon as over a third of the peers report a block that would make the node unready.

## Test

That test, which now passes on 600 seeds of 600. It passed before on the one seed that CI uses; seed 67 of the test's clock shows the bug.

## Cost

Up to 64 Digests a second for about 8 s, on a node that is about to become unready.

# The checker counted a node's buckets long before a late push

**Found by** the random schedules of the simulator, and traced by a developer (a model).

## How it showed

Four schedules at full size break `relay_bound` or `producer_bound`. In each a block is pushed long after it was first published, and nodes have joined in between.

| schedule | published | the late push | block sizes pushed | allowed by the checker | allowed by the buckets at the push |
| --- | --- | --- | --- | --- | --- |
| 81000613f | 25.5 s | 54.5 s, signed again on an empty disk | 1.35, by a relay | 1 | 2 |
| 81000122f | 3.0 s | 59.9 s, signed again on an empty disk | 1.00 for each of two publishes, and 0.004 more | 1 for each | 1, then 2 |
| 82003208f | 3.4 s | 43.8 s, signed again on an old disk | 1.03 | 1 | 2 |
| 82008390f | 9.0 s | 26.4 s, resumed after a power loss with the disk kept | 4.00, then 0.41 | 4 | 12 |

## Cause

The checker was wrong, and the nodes kept their bounds. `checkBlockUpload` counted the buckets that hold a node which had started within 10 s of the block's first publish.
A node counts those in its table when it pushes. A joiner that fills an empty bucket in between raises the node's bound, and not the checker's.

## Fix

The record has the time at which each node last took on its largest subtree of each block. That node's buckets are counted then, if it is later than 10 s after the publish.

## Test

`TestBucketsAreCountedWhenANodeLastTakesOnABlock` has one story that passes and four that still break the bound. `TestALatePushIsHeldToTheBucketsOfItsTime` runs the four schedules.

## Other options, and wrong guesses

Counting 10 s after the block's last signature, or its signer's last start, also passes the four. But it raises the bound of nodes that had no part in the late push.

The guess was that a block which is signed again after a lost disk is pushed twice. Three of the four are signed again, but only 81000122f is pushed twice for that, and the checker already counts it as two blocks.

In 82008390f the resumed push started with a whole new budget. That was [another bug](resumed-push-has-new-bound.md).

## Cost

None to the product.

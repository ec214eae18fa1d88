# Open: the checker counts a node's buckets long before a late push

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

The checker is wrong, and the nodes kept their bounds. `checkBlockUpload` counts the buckets that hold a node which had started within 10 s of the block's first publish.
A node counts those in its table when it pushes. A joiner that fills an empty bucket in between raises the node's bound, and not the checker's.

## Fix

Proposed, and not applied: count the buckets 10 s after the latest of the publish, the block's last signature, and a start of its signer on the same disk within 10 s of that.
Such a start may resume the push, and waits up to 10 s for eight contacts first.

I tried it. All four schedules pass, the checker's own tests pass, and 81000579f still fails as listed. I ran no sweep with it.
It is a little generous, since the first push gets the later buckets too. To be exact, the record would need the time of each push.

## Test

None yet. `go test ./internal/lab/faults -run RandomSchedules -seeds 81000613f,81000122f,82003208f,82008390f` shows it. The fix needs a story in the checker's tests, with a joiner between two signatures.

## Other options, and wrong guesses

The guess was that a block which is signed again after a lost disk is pushed twice. Three of the four are signed again, but only 81000122f is pushed twice for that, and the checker already counts it as two blocks.

A resumed push starts with a whole new budget: in 82008390f it had 12 block sizes, with 4 spent before the power loss. It sent only 0.41, so I did not see that break the bound.

## Cost

None to the product.

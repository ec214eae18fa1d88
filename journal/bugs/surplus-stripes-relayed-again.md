# A replay with an inflated height had surplus stripes relayed again

**Found by** a look at why `TestInflatedHeightsBreakNoPromiseAndReplaysCostNoUpload` passed so narrowly.

## How it showed

Three hostile nodes of 150 raised the mean upload by 18.4%, where the test allows 20%.

## Cause

A node ignores the handoff of a stripe that has already come down the tree, and judges that by the shreds that it holds. But it drops unchecked the shreds that are pushed once the block is whole. So it took those stripes for new.

## Fix

Such a push counts too, against handoffs from above the last hop, unless the stripe is spare. The rise is now 9.7%.

## Test

`TestASurplusStripeThatCameAsALeafIsNotRelayedWithAnInflatedHeight`.

## Other options, and wrong guesses

Checking the surplus would need no exception, and cost every node a fifth more hashing. I did not try it.

## Cost

A false leaf push can make a node that has the whole block ignore a late handoff of that stripe. Audits and the pull make up for it.

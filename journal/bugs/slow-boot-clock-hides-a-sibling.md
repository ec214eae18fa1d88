# A clock that was corrected after a start hid a confirmed sibling

**Found by** an independent tester, a model, on real processes whose recorded start time it had edited.

## How it showed

A node started with its clock three hours slow, and the clock was then put right. Its key forked, and it restarted. A reader on a node with a checkpoint never got the sibling, which was seconds old.

## Cause

A store noted the wall clock only at each start, so the step counted as downtime of every block. Peers took that over, and below a base only a young sibling is taken.

## Fix

The store notes each step at its next write, and counts only the stop on which the readings before and after it agree. And a node that holds a block's parent takes no downtime from a peer that would make the block the older of the two.

## Test

`TestAStepOfTheWallClockIsNoDowntime` and `TestAPeersDowntimeMakesNoBlockOlderThanItsParent`.

## Other options, and wrong guesses

A clock that is set forward while the node is stopped cannot be told from a long stop. The second rule covers that for the peers, as long as one holds the parent.

## Cost

A machine's suspend looks like a step, and no longer counts as downtime, so its blocks seem younger. Each write reads the clock once more.

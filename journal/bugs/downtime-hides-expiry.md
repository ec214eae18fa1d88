# Old blocks from a node that had been down hid that later ones had expired

**Found by** random schedules in which retention runs out (seed 127).

## How it showed

After a long partition, six nodes got some old blocks from a node that had been down. The three after those had expired everywhere. Their streams waited at that hole, with no gap.

## Cause

A node that has just saved a block inside the window does not believe that the next has expired. But an age leaves out its holders' downtime, so those blocks looked young.

## Fix

That rule counts the downtime too.

## Test

`TestOldBlocksFromANodeThatWasDownDoNotHideThatLaterOnesHaveExpired`.

## Cost

None.

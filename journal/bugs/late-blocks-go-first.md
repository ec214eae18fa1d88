# Blocks that were late already went before one that could be on time

**Found by** the tester of late blocks (a model), in random schedules of the simulator.

## How it showed

On slow downlinks, in schedules 5001109, 77300016 and 77300504 at full size, blocks arrived after 14 to 20 s.

## Cause

A live block that had grown old made way only if all younger blocks fitted the link. If one did not, all became late.

## Fix

Each block that can still be on time is served first, and any such block sends the old ones to the other lane. The finder wrote this fix.

## Test

77300016 and 77300504 in `TestSchedulesThatWereOnceLate`. Both pass with this fix alone.

## Other options, and wrong guesses

5001109 still fails with this fix alone: a block comes every 6 s there, and needs 6.1 s. The finder also tried to judge by the cycling pace, and to demote only. Each left two of the three failing.

## Cost

None.

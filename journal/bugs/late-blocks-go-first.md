# Blocks that were late already went before one that could be on time

**Found by** the tester of late blocks (a model), in random schedules of the simulator.

## How it showed

On slow downlinks, in schedules 5001109, 77300016 and 77300504 at full size, blocks arrived after 14 to 20 s.

## Cause

A live block that had grown old made way only if all younger blocks fitted the link. If one did not, all became late.

## Fix

Each block that can still be on time is served first, and any such block sends the old ones to the other lane. The finder wrote this fix.

## Test

5001109 and 77300504 in `TestSchedulesThatWereOnceLate`. Each passes eight reruns with its faults moved by milliseconds.

## Other options, and wrong guesses

77300016 is not cured: it fails four of eight such reruns, and is listed as open. Its link carries half of the chain, and a push that a partition held up makes an old block look new.
I first took its one pass for a cure. Finishing nearly whole blocks first left three of eight failing, and broke 5001109 in four. Counting the downtime that peers report changed nothing.

5001109 needs the other fixes of the pull too: a block comes every 6 s there, and needs 6.1 s. The finder also tried to judge by the cycling pace, and to demote only. Each left two of the three failing.

## Cost

None.

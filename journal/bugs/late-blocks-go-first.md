# Blocks that were late already went before one that could be on time

**Found by** the tester of late blocks (a model), in random schedules of the simulator.

## How it showed

On slow downlinks, in schedules 5001109, 77300016 and 77300504 at full size, blocks arrived after 14 to 20 s.

## Cause

A live block that had grown old made way only if all younger blocks fitted the link. If one did not, all became late.

## Fix

Each block that can still be on time is served first, and any such block sends the old ones to the other lane. The finder wrote this fix.

It caused a new bug, which the fixer of readiness noticed: on a link at half of the chain's rate, each new block had the node drop one that was half done. The share of the link that
went into saved blocks fell from 85% to between 56 and 71%. So the rule now holds only while the chain is at most 1.2 times as fast as the link. The share is 80 to 85% at 2 and 3 Mbit/s, on six seeds.
`TestANodeOnTooSlowALinkCompletesBlocksAtNearlyItsRate` has three more seeds, which failed without that. Beyond that the earlier rule holds, or a burst would switch both off for a while (99300677 at full size). A margin on the deadline, with or without finishing nearly whole blocks, gave 56 to 80%.

## Test

`TestABlockThatCanBeOnTimeGoesBeforeOneThatCannot`, and 77300504 in `TestSchedulesThatWereOnceLate`.

## Other options, and wrong guesses

77300016 is not cured: it fails such reruns too, and is listed as open. Its link carries half of the chain, and a push that a partition held up makes an old block look new.
I first took its one pass for a cure. Finishing nearly whole blocks first left three of eight failing, and broke 5001109 in four. Counting the downtime that peers report changed nothing.

5001109 passes or fails by luck, as other changes move its draws: a block comes every 6 s there, and needs 6.1 s. The finder also tried to judge by the cycling pace, and to demote only. Each left two of the three failing.

## Cost

None.

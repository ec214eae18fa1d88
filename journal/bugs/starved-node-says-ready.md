# A starved node said that it was ready while it was behind

**Found by** a fixer (a model), in the simulator: 160 nodes, of which one machine's 20 take 12 times as long for a minute.

## How it showed

One node was recorded as ready for 6 s after most peers had held its missing blocks for 10 s. When the machine recovered, 7 of its 20 nodes became ready, and then unready again, before they were level.

## Cause

That node's turn took 15 s. A node answers no call during a turn, but the calls that have waited come before the next review, and got the old answer.
The others were ready as soon as they lacked only one producer's blocks. That exception is there so that one key cannot make nodes unready, and a node that has starved needs none.

## Fix

A node whose last review is 5 s old is unready until the next. One that has been behind while short of CPU waits for all overdue blocks that are being served, as a start does.

The simulator reads a node's readiness only at the end of a turn's work, so it still records the old answer for the length of such a turn.

## Test

`TestStarved_ACallAfterALongTurnFindsTheNodeUnready` and `TestStarved_ANodeThatRecoversIsUnreadyUntilItIsLevel`. Both failed before.

## Cost

After starving, one key whose blocks keep coming can prolong the lapse, by up to a minute without gain. Each of those 20 nodes lacked about 17 blocks of 1.5 MB, and was level 4.8 to 7.3 s after the recovery, before the fix.

# A replay preferred a stale replacement to confirmed blocks

**Found by** the tester of the fixes to failovers (a model).

## How it showed

A primary that was cut off replaced block 2, signed 3 and died. A standby's 2 and 3 were confirmed. Once the primary was back, every node replayed its branch.

## Cause

[A fix](replay-takes-dead-branch.md) gave a tie between two branches to a replacement. But [a replacement need not be the later word](stale-replacement-beats-confirmed.md).

## Fix

A tie goes to the version that was saved first, as in the last release. The key's next block breaks it.

## Test

`TestOfTwoBranchesOfOneLengthAReplayTakesTheFirstSaved`.

## Cost

Until then, a node that saved a replaced block first replays that one, with a conflict.

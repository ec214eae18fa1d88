# Outages were taken for a guard against floods

**Found by** the tester of an earlier fix, a model, on real processes. No release had it.

## How it showed

After two outages of 3.5 s that began during blocks, a gigabit downlink was held at 8 to 9 Mbit/s for five minutes, and after more at 5. Blocks took up to 2.4 s.

## Cause

Any second silence that began amid a burst set a limit that could not grow. The node ignored that whole blocks had passed at full speed in between, which no guard of that size allows.

## Fix

A limit lasts only 6 s if a clearly larger burst has passed since the last silence. Any limit is at least twice the load, so a wrong verdict slows no block below half of its interval.
The limit that grew with use is deleted: [it tripped real guards again](udp-flood-guard.md#one-trip).

## Test

`TestOutagesAmidBlocksLeaveASoundDownlinkFast` failed without the fix. `TestOnlyABarAfterTheLargestBurstSetsALastingLimit` and `TestAFiltersLimitMakesRoomForTheLoad` hold the two rules.
The tester's script holds with two outages and with eight.

## A bug in the fix

Its tester (a model) began one outage at the end of a block of 600 KB, and then published 16 MB. That took 13 s, since the limit followed the load too slowly.
Ending a limit that had been full for 5 s mended `TestOneOutageMakesNoFarLargerBlockLate`, but [tripped real guards](real-guard-makes-blocks-late.md). The limit now follows the blocks that are due.

## Options that were not built

| option | why not |
| --- | --- |
| Ask peers whether they heard the node meanwhile | An outage can be one-way, and a guard can bar both ways. |
| No limit at all after what looks like an outage | A guard that has just been switched on would be tripped again by the missed blocks. Two bars in a row make them late. |

## Cost

An outage that begins in the last quarter of a block's arrival, or in a node's first block, still looks like a guard. It limits the downlink for a minute, in the first case to about two blocks a second.
A long catch-up behind a real guard raises the limit, and by arithmetic trips the tester's guard about every 20 s.

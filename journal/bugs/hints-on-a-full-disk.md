# Retries of a streamed block on a full disk were each pushed

**Found by** the fault schedule `91200057vrlstxu`, on `dfdd41a6`. Models traced it.

## How it showed

A producer pushed 5.0 times a block's size, where 4 were allowed. Later changes moved the timing, and the seed passed without a fix.

## Cause

Its disk was full for 6 s, and the application streamed the same block again and again. Each try left as hints before its save failed.

## Fix

After a block that the store has refused, no hints leave until one is saved. With only that change the seed passes on `dfdd41a6`.

## Test

`HintsStopWhileTheDiskIsFull`.

## Cost

The first block after such a failure has no head start.

## The other five schedules (open)

None loses a block or answers wrongly. They were traced on `dfdd41a6`, from the logs and for the first four from one node's messages.

| seed | what happened | cause in the known issues |
| --- | --- | --- |
| `168` | A start's missed blocks had one holder, which was mute and restarted meanwhile. The start ended 1.1 s late. | `unserved-block` |
| `91200073vrlstxu` | Most clocks were wrong, so the first hops declined a voter's votes, and it refused 15 casts. | `wrong-clocks` |
| `91200078vrlstxu` | Two nodes were cut off together, and the producer had no UDP. They talked after 9.5 s. The blocks then came at once, and were not saved while the node asked for quotes. We take that for its wait for the trusted nodes. | `holder-without-udp` |
| `91200031vrlstxu` | Three of four nodes in a partition lost UDP just after a publish. The node moved to TCP 17 s later. | Nodes lose UDP while they run |
| `91200058vrlstxu` | A partition of all producers healed, and a node was unready for 0.4 s while it fetched their blocks. | `briefly-unready` |

`91200031vrlstxu` and `91200078vrlstxu` now pass. No fix was aimed at either, so their causes stay open.

# A restart dropped a sibling that a consumer had not read

**Found by** a tester (a model), on real processes, in 3 runs of 3. It came with `7116b983`.

## How it showed

A consumer had acknowledged blocks 1 to 13, and had yet to read a replacement of 10. Its node was down past the retention, and then moved its base on its peers' word. It still held the replacement.
After one more restart that was gone, with only a `possible` conflict. On a full node, eight unread blocks beside the reader's branch went the same way.

## Cause

A start leaves out the expired blocks below the base that are still in a segment, if every consumer has passed their number. A number says nothing of the siblings that are owed.
That was safe while only pruning dated a base, since pruning stops at what a consumer needs. But a base that moves over expired blocks has a date too, and drops nothing.

## Fix

Such a base already records the first number that a consumer needed. A start now leaves out only the blocks below that.

**Test.** `TestARestartKeepsAConsumersSiblingThatTheBaseHasMovedOver`. The tester's main script passes, and so does one that moves the base with a checkpoint.
In the script of the full node all eight blocks now stay. Its reader gives up after 3 s of silence, and so misses three that are held back. A copy that waits 15 s gets them all.

**Cost.** A second tester saw blocks that a consumer had needed, and that were pruned since, come back at a restart. The next pruning removed them again.
Only a base that moved had a date, so that held for whatever was pruned below the base, such as blocks that were fetched for a stream. Such a pruning now records its number and time (`TestARestartBringsBackNoBlockThatWasPrunedBelowTheBase`).
To raise the base's own date would have been shorter, but that date also says which live blocks have reused a number. Blocks that go early, to make room, still come back until the next pruning.

## Not tried

A backup of a running node can have a consumer from before it read a sibling, and heads from after that was pruned. By reading, the restored node leaves the sibling out. The application had acknowledged it.

## Blocks that go early

`TestRestart_BringsBackNoBlockThatWasPrunedEarly` is expected to fail. A record that all blocks up to a number are gone would end it. It was not built: a start would then also leave out a young block whose file was unreadable at that pruning. The blocks that come back are genuine, and take no further room.

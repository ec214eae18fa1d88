# A relay that had forgotten what it spent on a block pushed it again

**Found by** a reviewer of the code (a model).

## How it showed

A peer replayed a block to a relay with a full disk, which restarted four times. The relay pushed 84 block sizes where 18 are allowed. A block also got a fresh bound once 1,024 other unsaved ones had followed it.

## Cause

The record of what was spent is in memory and has a fixed size. No entry was taken to mean that nothing was spent.

## Fix

A node relays no block for which the amount is unknown. For each producer it keeps the highest number that has left the record, and the highest that may be from before its run.

## Test

`TestReplaysToARelayThatCannotSaveYetStayWithinTheBound/full_and_restarted` and `TestABlockThatHasLeftTheRecordOfBudgetsIsNotRelayedAgain`.

## Other options, and wrong guesses

A record on disk would need a sync before each relay, and the disk that matters here is full. I did not try it. So one case is left: a block that no peer names in the start looks new, and can be pushed up to the bound once in each run. `TestABlockThatNoPeerNamesIsNotRelayedAgainAfterARestart` shows that, as a known bug.

## Cost

A node that starts relays nothing until a quorum has answered. Its senders reroute, and it may have to pull those blocks.

## A second attempt

The store now records the number of a pushed block that is still missing after half a second, and the next run relays none up to it.
`TestAPushedBlockThatStayedUnsavedIsNotRelayedAgainAfterARestart` shows that. It costs up to one sync a second while pushed blocks are slow.

That narrows the hole to a crash within about 1.5 s of the block's first manifest, or a disk that takes no writes. The known bug's test crashes at once, and still fails.
To close it, the record would have to come first. That is a sync before each relay, or numbers reserved ahead, which no restarted node could then relay. I built neither.

# One key's trickle held up a start for hours

**Found by** a model that read the journal and the known issues.

## How it showed

A start waited for up to 256 MiB of one key's blocks, as long as they came at 32 KiB a second: about two hours.

## Cause

A backlog was spared by its size alone. The test showed a second fault: once the start's wait for answers was over, the holder's claim no longer counted, and the producer stopped being spared. The start then waited for every listed block after all.

## Fix

One of several active producers is also spared if blocks that were named in the wait are still coming a minute after the quorum formed. The quorum's peers did not have those. A producer now stays spared until the start ends.

## Test

`TestOneKeysTrickleHoldsUpAStartForAMinuteAtMost`: 135 s before, and 60 s now.

## Cost

A node whose only holder of one key's blocks is honest and slow gets ready before it has them, with the note `backlog`. It never does for a key of its own.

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

## That cost was a wrong answer

It made a node ready without confirmed blocks that were arriving, which `f7e2ce67` did not. No rate tells a hostile holder from a slow one: it can send the very datagrams that an honest one would. So the rule now asks whether the blocks can have been confirmed.
It counts the peers that claim them or are not ready, and the remembered nodes that have not answered. Only if those are fewer than `confirmations` does the minute apply. A node that remembers nobody always waits.
`TestAStartWaitsForASlowBacklogThatMayBeConfirmed` failed before, and the test above is unchanged.

A hostile key can again prolong a start, up to 256 MiB, if its accomplices and the silent nodes together are enough for a confirmation. A confirmed backlog is still spared if its other replicas are nodes that this one never knew, or have lost it and become ready.

## Why the rest is beyond a fix

**Open.** In one run, two silent nodes and a slow holder have confirmed the blocks. In the other they are the key's accomplices, and the two have saved nothing. The starting node gets the same datagrams in both.
The first must wait, so the second does. Both limits that ended the wait were built, by time and [by size](confirmed-backlog-spared.md), and each made a node ready too early.
`TestAKeyWithSilentAccomplicesDoesNotProlongAStart` is expected to fail.

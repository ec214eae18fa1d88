# Two sentries choked a validator on TCP

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

Blocks that took two thirds of the validator's 25 Mbit/s came after up to 60 s. On UDP they took 3.1 s.

## Cause

Each sentry handed a whole copy to its host at its own uplink's speed. No Done could withdraw it there, and the answers to pulls waited behind it and were dropped with it.

## Fix

The scheduler asks the host how much room a connection has, at most each 2 ms, and holds pushes and repairs beyond that like those of a limited flow.
The room is what the connection took in about the last 0.1 s, or 64 KiB, less what is queued. Votes, catch-up and streams have their own windows, and are not held.

Notices from the host were considered, and not built. A sentry hands over 6 MB in 50 ms, so a notice comes too late, and a reported rate would have to outlive the pause between two blocks.

## Test

`TestTCPFromTwoSentriesFitsASlowDownlink`, in which the seventh block was late before, and `TestPushesWaitForRoomInTheirConnection`.
The acceptance script passes: the slowest block takes 4.3 s. It was not tried with delay or loss. The simulator has no connections, so its schedules do not reach this code.

## Cost

A peer on UDP costs a test of its flag. While a connection is full, the event loop wakes each 2 ms.
An idle connection gets 64 KiB in each 2 ms at first, and more as it takes that. Nothing changes on the wire.

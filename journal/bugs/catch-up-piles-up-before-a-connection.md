# Catch-up piled up before a TCP connection

**Found by** the schedules' rule `hidden_queue`, when [the simulator got connections](../simulated-tcp.md).

## How it showed

In over half of 60 schedules at full size, 130 to 600 KiB of catch-up waited in the host, beyond 0.2 s of the connection's traffic. No block was late for that.

## Cause

The scheduler held back only pushes and repairs, and left catch-up to the requester's window. That can be 10 MB, and opens faster than a new connection's.

## Fix

The host reports the room of each lane, and the scheduler holds catch-up like the other block data. With one room for both, a push would wait for catch-up.

## Test

`TestCatchUpWaitsForRoomAndHoldsUpNoPush` and `TestSchedulesWithOneNodeOnTCP`.

## Cost

The event loop wakes each 2 ms while a connection is full of catch-up too. Nothing changes on the wire.

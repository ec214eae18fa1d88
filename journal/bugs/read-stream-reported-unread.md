# A stream that was read whole was reported as unread

**Found by** an independent tester (a model), on real processes.

## How it showed

A service read a request, answered it, and stopped cleanly with the stream open. The caller's `Node.Close` gave `ErrUnacknowledged`, in five runs of five.

## Cause

A reader told of its progress every 10 s, or when it closed a stream, but not when it ended the connection.

## Fix

The reason with which it closes the connection carries that progress. A last probe would not do, since it can still be queued when the connection closes.

## Test

`TestAReaderThatStopsSaysHowFarItHasRead`, which failed before. The tester's case passes, five of five.

## Cost

Up to 1,000 bytes in a connection's last packet.

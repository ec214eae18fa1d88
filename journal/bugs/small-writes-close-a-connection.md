# Small writes to streams that waited closed their connection

**Found by** an independent tester (a model), on real processes.

## How it showed

Five streams waited within their windows while events of 130 bytes came. A sixth, which was being read, failed with `ErrPeerBusy`.

## Cause

quic-go keeps a whole buffer for each frame of 128 bytes or more. So under 2.6 MB of unread bytes took an origin's 24 MiB.

## Fix

The writer counts its frames as the reader's meter does, learns from [the probes](node-close-cuts-closed-streams.md) what has been read, and waits at a stream's part of that memory. A writer of `f7e2ce67` does not.
Copying the frames into a compact buffer was not built: reading them opens the window, so the writer would never wait.

## Test

`TestSmallWritesToStreamsThatWaitCloseNoConnection` and `TestAWriteThatWaitsForMemoryEndsLikeAnyOther`.

## Cost

One probe for about 150 full packets that are read. A stream carries about 750 frames in a round trip, if each has 128 bytes or more.

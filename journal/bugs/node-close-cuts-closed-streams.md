# Closing a node cut off the streams that it had closed

**Found by** an independent tester (a model), on real processes.

## How it showed

Write, Close and Node.Close all returned nil. The peer read about 7,000 to 9,300 of 10,000 bytes, or none if it read late, and then got `ErrUnreachable`.

## Cause

A node ended its connections at once, and quic-go drops what a connection's reader has not read. So QUIC's acknowledgements would not have been enough to wait for.

## Fix

Each end says in its probe how far it has read each stream. `Node.Close` waits up to 5 s until the closed ones are read, and otherwise returns `ErrUnacknowledged`.

## Test

`TestClosingANodeDeliversItsClosedStreamsOrSaysSo` and `TestANodeThatStopsWaitsForItsReadersOrCountsThem`.

## Cost

A stop takes a round trip more if a stream has just been closed. If its peer is dead or runs `f7e2ce67`, it takes 5 s more and gives that error.

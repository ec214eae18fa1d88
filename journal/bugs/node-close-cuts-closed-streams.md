# Closing a node cut off the streams that it had closed

**Found by** an independent tester (a model), on real processes.

## How it showed

Write, Close and Node.Close all returned nil. The peer read about 7,000 to 9,300 of 10,000 bytes, or none if it read late, and then got `ErrUnreachable`.

## Cause

A node ended its connections at once, and quic-go drops what a connection's reader has not read. So QUIC's acknowledgements would not have been enough to wait for.

## Fix

Each end says in its probe how far it has read each stream. `Node.Close` waits up to 2 s until the closed ones are read, and otherwise returns `ErrUnacknowledged`.

Another tester broke the first version in two ways. It waited 5 s, also for peers of `f7e2ce67`, which never say, and so a restart outlasted the votes' window and lost votes.
And it counted the streams of a connection that had ended as read.

## Test

`TestClosingANodeDeliversItsClosedStreamsOrSaysSo` and `TestANodeThatStopsWaitsForItsReadersOrCountsThem`. For the first version's faults, `TestANodeThatStopsWaitsForNoWordThatWillNotCome` and `TestAStreamWhoseReaderHasStoppedCountsAsUnread`.

## Cost

A stop takes a round trip more if a stream has just been closed. If its peer is dead or slow, it takes 2 s more, which a restart then lacks of the votes' window. A peer of `f7e2ce67` that reads over a second late still gets an error that the writer does not see: `TestAStopCutsOffNoSlowReaderOfAnEarlierReleaseInSilence` is expected to fail.

# Node.Close said nil for streams that their peers did not get whole

**Found by** an independent tester (a model), on real processes, in [the first fix](node-close-cuts-closed-streams.md), which was never released.

## How it showed

A service aborted a stream unread, or closed its listener before it had accepted it, and the caller's `Node.Close` gave nil.
A reader that had all the bytes, and read on 1.6 s later, got `ErrUnreachable` in place of `io.EOF`.

## Cause

A writer forgot any stream that its peer no longer listed. And quic-go drops a stream's end with its connection.

## Fix

A service lists the last streams that it aborted, with how far it had read. The caller counts one with unread bytes for five minutes, unless a `Read` or `Write` has told it.
The meter notes where a stream ends, and a reader that is there gets `io.EOF`.

A peer that closes early, or a caller that aborts, is not reported, and the manual says so. Otherwise one cancelled request would make a server's `Node.Close` fail.

Another tester (a model) showed that a stream was not counted if its peer had left before the `Close`, and that an empty stream still lost its end. Both are fixed.
If a cut link loses only the end, the reader gets an error and the writer is not told.

## Test

`TestANodeThatStopsCountsAnAbortOfWhichTheWriterHasNotHeard`, `TestAStreamThatWasNeverAcceptedCountsAsUnread` and `TestAReaderThatHasAllGetsItsEndThoughTheWriterHasStopped`, which all failed before.
So did `TestAStreamThatIsClosedAfterItsReaderHasLeftCountsOnceUnlessItHasFailed` and `TestAnEmptyStreamHasItsEndThoughTheWriterHasStopped`.

## Cost

An abort sends a probe, and a service's probes list up to 16 more streams.

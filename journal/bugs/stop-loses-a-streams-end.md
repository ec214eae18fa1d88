# A stop lost the end of a stream in silence

**Found by** a model, and listed without a test. The test that was then written showed it in virtual time.

## How it showed

The reader had every byte, and got `ErrUnreachable` in place of `io.EOF`. The writer's `Close` and `Node.Close` returned nil.
It took no lost packet: the end of an empty stream did not leave at all if the node stopped right after closing it.

## Cause

[The wait for readers](node-close-cuts-closed-streams.md) counted only bytes. A stream whose bytes were read got a second for its end, and an empty one got no time.

## Fix

A reader's probe counts the end as one byte more, as TCP does. A stop waits for that, and otherwise returns `ErrUnacknowledged`.
No end is owed to a reader that has closed the stream, aborted it or stopped.
An empty stream whose connection timed out before the stop is not counted either, or a node that only reads would answer for each peer that had crashed.

## Test

`TestANodeThatStopsDeliversTheEndOfAStreamOrCountsIt`, which failed before. `TestAReaderThatStopsWithAllBytesIsOwedNoEnd` guards against a false alarm.

## Cost

An empty stream that has just been closed now delays a stop as any other does: by a round trip, by 1 s with a peer of `f7e2ce67`, and by 2 s with a dead one.

## The empty stream whose connection timed out

It stayed lost in silence at first. A second reader (a model) added `TestTheLostEndOfAStreamCountsThoughItsConnectionTimedOutBeforeTheStop`, whose case `empty` failed.
A peer that has crashed and one that still waits for the end look the same, so the exception above was a guess, and it is gone: an end that nobody has confirmed counts, whatever was written.
The cost is that a node which has only read gets `ErrUnacknowledged` if a peer died within five minutes of the stop, just before the node closed that stream. A node that had answered got that already.

The second of grace for peers that do not say what they have read went with those peers, and so did following QUIC's acknowledgements.

# One lost probe hid a stream that never arrived

**Found by** an independent tester (a model), on real processes.

## How it showed

A stream was dialed under 20% loss, and the link was cut. Of 40 writers, 10 got nil from `Write`, `Close` and `Node.Close`, and their readers got nothing.

## Cause

A peer whose first probe was lost passed for one of `f7e2ce67` for 10 s. For such a peer, bytes counted as read once they were sent.

## Fix

They count only once QUIC has had the last packet with them acknowledged, and so does the stream's end. That covers real peers of that release too.
An end that has had no probe asks for one, after 0.25 s and at doubling pauses. The greeting could not say it, since a service that only writes never reads that.

## Test

`TestWhatNeverReachedAPeerThatDoesNotTellCountsAsUnread` and `TestAPeerWhoseFirstProbeWasLostIsNotTakenForAnEarlierRelease`, which failed before. In the tester's case all 40 writers are told.

## Cost

Four more small packets on a connection to an earlier release. A stop waits 2 s for such a peer if it is cut off, where it waited 1 s.

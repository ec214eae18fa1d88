# A short outage throttled the catch-up after a long one

**Found by** an independent tester (a model), on real nodes. No release had it.

## How it showed

A link of 200 Mbit/s dropped for 2.6 s just after a block, and later for 14 s. The missed blocks took 14 to 16 s, and 3.2 s without the first drop.

## Cause

The first drop [looked like a guard against floods](outages-throttle-a-sound-downlink.md). That limit has room for the blocks that are due, and none for a backlog.

## Fix

A silence that is too long for a guard shows that the link has outages, so the limit ends 3 s after it. A small backlog has come by then, without tripping a real guard.

Counting the backlog as demand was not built. A long catch-up adds blocks as fast as it fetches them, so it would raise its own limit until a real guard trips.

## Test

`TestAShortOutageDoesNotThrottleTheCatchUpAfterALongOne` failed without the fix: the blocks took 23 s.

## Cost

A node behind a real guard that also has an outage of over 10 s [trips the guard once more](catch-up-trips-a-known-guard.md), as it does whenever its limit ends.

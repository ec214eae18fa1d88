# A reader was not told of the votes that its node had lost

**Found by** an independent tester (a model), on real nodes.

## How it showed

After a restart of 1.7 s on a link that votes filled to three quarters, a stream lacked 401 to 617 votes and had no `missed`.

## Cause

`missed` counted only what a slow reader lost. The node's own losses went into counters.

## Fix

Streams also get the votes that never came, that were dropped and not fetched again, or that expired while deferred. In the run of the case after the fix, none was lost.

## Test

`TestReadersAreToldOfEveryVoteThatTheirNodeGoesWithout` failed without the fix. `TestVotesThatTheNodeLacksAreMissedByTheStreamsThatWouldCarryThem` covers the streams.

## Cost

The count is an upper bound. In that run, a stream of the window was told of 1,950 votes from before the start, all of which the last run had delivered. A lying peer can raise it, as it can the counters.

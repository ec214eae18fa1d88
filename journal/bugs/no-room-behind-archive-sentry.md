# Behind an archive, a node made no room after a stop

**Found by** an independent tester (a model), on real processes.

## How it showed

A validator with a quarter of its limit to spare stopped for 55 minutes. Its sentry kept old blocks for a consumer. The validator kept blocks of 135 minutes, and stayed unready with `cannot_save`.

## Cause

A block goes early only if the wall clock and most peers agree. Peers were asked for their bases, which a consumer holds down.

## Fix

The start of their windows counts too, for a block whose grace is over by the wall clock. Going by that start alone would take the grace from every nearly full node, and with it from those that catch up.

## Test

`TestAReturnerMakesRoomThoughItsPeersAreArchives`.

## Cost

None.

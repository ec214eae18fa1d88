# A start spared a confirmed backlog of over 256 MiB

**Found by** the model that listed the promises, by reading.

## How it showed

With two active producers, a node was ready without one's confirmed blocks if it had missed over 256 MiB of them. That is about 180 blocks of 1.5 MB.

## Cause

Size alone was enough, so that a hostile key could not prolong a start.

## Fix

A large backlog is spared only if it cannot have been confirmed, as [a slow one](trickle-holds-a-start.md) is.

## Test

`TestAStartWaitsForALargeBacklogThatMayBeConfirmed` failed before.

## Cost

Such a start lasts until the backlog has come: at least 80 s for each GB at 100 Mbit/s, by arithmetic. A busy or hostile key can use that, within its rate limits and its share of the disk.

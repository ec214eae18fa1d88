# Over 256 searches at a sentry never ended

**Found by** the tester of the core (a model).

## How it showed

A reader with 300 producers and a sentry among its contacts got neither a block nor a gap.

## Cause

The sentry kept the latest 256 searches. Askers repeat theirs in a cycle, so each had dropped out before its repeat, and its answers with it.

## Fix

Each peer has room for 256. A further one is answered `unsure` until one of those has ended or is no longer repeated.

## Test

`TestASentryEndsMoreSearchesThanItHasRoomFor`.

## Cost

The table is bounded for each peer, and no longer for all together.

# The test of a sentry's hints rested on one quick lookup

**Found by** a developer, a model, by reading. It did not fail by itself in over 450 runs on overloaded cores and under [`test/jitter`](../../test/jitter).

## How it showed

With the first block's lookup held up for 400 ms, `TestASentryUsesItsPrivatePeersHints` failed in 5 runs of 5.

## Cause

A node whose lookup takes over about 100 ms asks for the whole block, as it should. The test published one block, and demanded that this had not happened.

## Fix

It publishes until the sentry has used a block's hint and asked for no more of that block, ten blocks at most, like [its neighbours](tests-that-assumed-an-order.md#two-more).
So it no longer notices a sentry that wastes only some hints.

## Test

That one. With the same hold-up it passes 5 runs of 5. With a sentry that takes every push whole, it fails 5 of 5.

## Cost

None.

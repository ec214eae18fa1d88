# The test of a sentry's hints rested on one quick lookup

**Found by** a developer, a model, by reading. It did not fail by itself in over 450 runs on overloaded cores and under [`test/jitter`](../../test/jitter).

## How it showed

With the first block's lookup held up for 400 ms, `TestASentryUsesItsPrivatePeersHints` failed in 5 runs of 5.

## Cause

A node whose lookup takes over about 100 ms asks for the whole block, as it should. The test published one block, and demanded that this had not happened.

## A change that was undone

The test was made to publish up to ten blocks, until the sentry had used one's hint and asked for no more of it. It then passed under the same hold-up.
A second reader put the single block back, since that version would not notice a sentry that wastes only some hints.

## Fix

The test [runs alone](tests-raced-their-neighbours.md), with its checks as they were. A stall of over 100 ms at the wrong moment can still fail it.

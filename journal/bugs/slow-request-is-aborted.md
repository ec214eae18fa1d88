# A request that came slowly was aborted

**Found by** an independent tester (a model).

## How it showed

On a 5 Mbit/s uplink, 24 requests of 256 KiB all got `aborted` after 10 s.

## Cause

The whole request had 10 s, however steadily it came.

## Fix

Each KiB has 10 s.

## Test

`TestOnlyAStallOrASlowProgramEndsARequest`.

## Cost

A caller can hold one of its origin's places for longer. It could always take the place again at once.

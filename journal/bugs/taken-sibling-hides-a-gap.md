# One taken sibling hid the gap of a deeper one

**Found by** the tester of an earlier fix, a model, on real processes.

## How it showed

A reader at 30 that had taken a sibling of 29 got only a `conflict` for a confirmed sibling of 13 that had expired.

## Cause

The proof that a reader lacks an expired sibling was the node's latest block, and every branch of the position must name it. The side branch ended below it.

## Fix

The proof is the block at the roundest number above the sibling, which branches keep as an anchor.

## Test

`TestATakenSiblingHidesNoGapOfADeeperOne`.

## Cost

None.

# A lossy link delayed the alarm for an unlisted producer's sibling

**Found by** the random schedule 151102236f.

## How it showed

A node's only peer returned with a sibling by a producer that the node did not list. The node said that it was behind 0.12 s too late.

## Cause

A head does not say since when a sibling is held. The 7 s were counted from the first answer, so the time lost with the Digests before it was not.

## Fix

They count from when that exchange began.

## Test

`TestSchedulesOfFewNodesThatWereOnceReadyAndBehind`.

## Cost

A node that will not fetch such a block can say so a little earlier.

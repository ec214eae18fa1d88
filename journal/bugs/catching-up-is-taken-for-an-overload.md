# A node took its own catching up for an overload

**Found by** an independent tester (a model), on real nodes.

## How it showed

With `vote_capacity = 2000` and 1,800 votes a second, a node that returned from a cut of 13 s shed votes, new ones too, and lost about 1%.

## Cause

It fetched a window's worth at once, and counted that against the capacity of the moment.

## Fix

Late votes first take the capacity that was left unused, up to a window's worth. Leaving fetched votes out altogether would let a lasting overload pass by way of recovery.

## Test

`TestOverload_CatchingUpIsNone` failed without the fix.

## Cost

A flood of votes that all come over 1 s late is rationed up to 5 s' worth later.

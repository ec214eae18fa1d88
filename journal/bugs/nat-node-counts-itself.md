# A node behind NAT counted itself in a majority

**Found by** the review of the checker (a model).

## How it showed

The checker let a node behind NAT count itself if its store listed it. Without that allowance 5 of 400 small schedules fail.

## Cause

Partly, a node kept itself in its memory for an hour after it had found that it cannot be dialed. Otherwise it cannot tell: no stranger is left to dial back, or its NAT lets a stranger through.

## Fix

Only the first part is fixed: a node that has made its check and is not dialable stops counting itself at once. Four of the 400 schedules still need the allowance, so it stays.

## Test

`TestANodeThatFindsItselfBehindNATStopsCountingItself`. `TestANodeBehindNATNeverCountsItself` shows the rest, and is expected to fail.

## Other options, and wrong guesses

Counting only a node that has proof of being reachable mended two more schedules, and left a network of four unready for good in another (1273). In the last two the node had such proof, wrongly. A node that takes itself for dialable tells its peers so, and they count it too, so that two majorities still meet.

## Cost

A node that is no longer dialable may need one answer more.

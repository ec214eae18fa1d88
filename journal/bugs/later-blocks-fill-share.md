# Later blocks filled a share of the disk, and kept an earlier one out

**Found by** a reviewer of the code (a model).

## How it showed

A node missed three blocks, and was pushed the next ones until their producer was over its share. It then refused the three, so its streams stood still.

## Cause

The share counted bytes in whatever order they came. Blocks above a hole cannot be acknowledged, so they made no room.

## Fix

The lowest number that is lacking may exceed the share by a quarter of the bytes above it. Room that expiry frees then goes to the hole first.

## Test

`TestLaterBlocksThatFillAShareDoNotKeepAnEarlierOneOut`.

## Other options, and wrong guesses

I thought of keeping room free for the holes. Their size is a guess, and a wrong one would mark an honest producer as over its share, which a start does not wait for. A larger hole is filled only as the blocks below it expire. A disk that is full for every producer is not helped.

## Cost

A key that leaves a hole on purpose can take a quarter more than its share.

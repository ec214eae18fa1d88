# A retry made a second block though its first had come back as a rival

**Found by** the tester of the core (a model).

## How it showed

A producer lost its disk behind a partition and signed numbers 2 and 3 again. After the heal it held the first block 2. The retry of that block's request got a new block, and not `ambiguous`.

## Cause

The book of answers looked for unknown blocks only above the numbers that it had passed.

## Fix

It goes by the order in which the store saved blocks.

## Test

`TestARetryIsRefusedIfItsBytesHaveComeAsARivalOfAnOldNumber`.

## Cost

None.

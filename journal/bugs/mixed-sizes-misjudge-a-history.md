# Blocks of mixed sizes made a node misjudge whether a history fits

**Found by** the tester of an earlier fix, a model, on real processes.

## How it showed

A returner with 40 MiB free refused 100 blocks of 16 bytes of a retired key. And a joiner with 48 MiB took 39 of a history of 50, whose first 150 blocks were tiny, so that it lacked room for the producer.

## Cause

What a history still lacks was estimated from the mean size of its held blocks. The fault was never released.

## Fix

Peers' heads already tell their room and the key's part of it, which gives the history's size. The node takes the median of those whose history begins no earlier than its own. If none tells, it goes by the smaller of the mean and the block at hand.

## Test

`TestLargeBlocksOfARetiredKeyKeepOutNoneOfItsSmallOnes` and `TestSmallBlocksLetNoRetiredHistoryFillAStoreThatItCannotFit`.

## Other options, and wrong guesses

The estimate could still be wrong both ways among peers of earlier releases, or whose histories begin earlier. It was [replaced by the headers' sizes](history-sized-by-guess.md).

## Cost

None.

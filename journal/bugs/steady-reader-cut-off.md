# A slow, steady reader was cut off

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

At 40 KB/s it got half of a block of 8 MB.

## Cause

Each write had 20 s, and the kernel wakes a writer only when much of its buffer is free.

## Fix

At its deadline a write is tried once more. If any byte fits, the deadline is renewed.

## Test

`TestOnlyAClientThatReadsNothingIsCutOff`, which failed before. The tester's case passes.

## Other options, and wrong guesses

`SIOCOUTQ` and `TCP_NOTSENT_LOWAT` differ by system, and the second is for TCP alone.

## Cost

A stalled client is cut off 1 s later, or a further 21 s if its kernel takes a last few bytes.

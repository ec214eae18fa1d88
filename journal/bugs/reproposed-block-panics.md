# An oddly encoded proposal panicked the next proposer

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

A faulty validator put an unknown protobuf field before a valid block, which got a polka and no commit. The next proposer panicked on a slice bound, at each restart too.

## Cause

The search for transactions read lengths at fixed places, as if this node had encoded the block. A block that is proposed again keeps its first proposer's bytes.

## Fix

The connector no longer parses the block. It searches for each framed transaction from the end of the one before, so a span always matches its bytes.

## Test

`TestSpansMatchTheBytesOfAnyEncoding`, which panicked before.

## Cost

A proposer copies and compares each transaction once more, beside the hash that it took already. Finding 6,000 spans in 1.5 MB takes 4.9 ms, against 4.8 (real, one run each on a busy machine).

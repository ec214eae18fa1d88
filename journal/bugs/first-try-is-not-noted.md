# The node of a first try answered its retry with `ambiguous`

**Found by** a tester (a model), on real nodes, while it tried to break a fix.

## How it showed

With an outside signer's key, a publish by request ID got 429 for want of upload memory, or was cut off by a restart. Its retry on the same node got `ambiguous`.

## Cause

[Only the node of the first try may make the block](retry-by-id-doubles-on-an-unaware-node.md). It noted that try only once the body had memory, and only in memory.

## Fix

The try is noted before it waits for memory.

It is also written to `answers.tries`, a ring of 32,768 records, in the background and without a sync: a try that a power loss takes causes only a refusal.
A record is wiped when its request gets a number. Otherwise it would outlast a lost `answers`, and let the retry make a second block.

## Test

`TestAFirstTryThatFindsNoRoomCanBeRetried`, which failed before. So did `TestRetry_AFirstTryOutlastsARestart`. `TestFirstTries_OnlyThoseWithoutABlockOutlastTheBook` has the wiping.

## Cost

One more call into the node for each such publish, two small writes, and a file of up to 1 MiB, which `dfdd41a6` ignores.

# Partly open: the node of a first try answered its retry with `ambiguous`

**Found by** a tester (a model), on real nodes, while it tried to break a fix.

## How it showed

With an outside signer's key, a publish by request ID got 429 for want of upload memory, or was cut off by a restart. Its retry on the same node got `ambiguous`.

## Cause

[Only the node of the first try may make the block](retry-by-id-doubles-on-an-unaware-node.md). It noted that try only once the body had memory, and only in memory.

## Fix

The try is noted before it waits for memory.

The case of the restart is open. Left to try: write the ID to disk before the body is read, which costs a sync for each such publish.

## Test

`TestAFirstTryThatFindsNoRoomCanBeRetried`, which failed before. `TestRetry_AFirstTryOutlastsARestart` is expected to fail. The tester's case with 429 passes, and that with a restart fails.

## Cost

One more call into the node for each such publish.

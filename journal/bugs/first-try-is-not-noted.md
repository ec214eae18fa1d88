# Partly open: the node of a first try answered its retry with `ambiguous`

**Found by** a tester (a model), on real nodes, while it tried to break a fix.

## How it showed

With an outside signer's key, a publish by request ID got 429 for want of upload memory, or was cut off by a restart. Its retry on the same node got `ambiguous`.

## Cause

[Only the node of the first try may make the block](retry-by-id-doubles-on-an-unaware-node.md). It noted that try only once the body had memory, and only in memory.

## Fix

The try is noted before it waits for memory.

The case of the restart is open.

## A failed attempt

[The tries were written to a file](../alternatives/first-tries-in-a-file.patch) in the node's folder, and each was wiped when its request got a number. That passed the test. Another tester (a model) then showed two faults on real nodes:

- **One request ID made two blocks,** in 3 runs of 3. A backup that was taken between a first try and its block kept the try. It was restored while the block's holders were out of reach, and the retry was signed again. Without the file, that retry gets `ambiguous`.
- A try that a full disk refused was never written, so its retry after a restart still got `ambiguous`.

A wrong answer is worse than a refusal, so the change was undone. Binding the file to its inode and birth time was not tried: a snapshot of the disk keeps both.

Left to try: keep the try where no backup takes it, as with the signer's guard.

## Test

`TestAFirstTryThatFindsNoRoomCanBeRetried`, which failed before. `TestRetry_AFirstTryOutlastsARestart` is expected to fail. The tester's case with 429 passes, and that with a restart fails.

## Cost

One more call into the node for each such publish.

# Open: a node is ready while blocks that were lost everywhere are being published again

**Found by** the fixer of the pull (a model), in the random schedule 61000320f. Traced by the fixer of starts (a model).

## How it showed

`ready_early`: node 1 started at 44.3 s, and was ready at 68.4 s without block 8, which had been confirmed long before. It saved the block at 69.4 s. The schedule also breaks `ready_late`, which is not traced.

## Cause

All five disks lost the block, the last at 57.0 s. From 61 s the producer's application published its history again, one block a second, and block 8 at 67.0 s. Each came as a fresh push, overlapping the next.
A start waits for such blocks until shortly after its wait for answers, and then once more. Nothing in them says that they are old.

## Fix

None. The node would have to wait for every block whose header comes during its start, and then would never be ready on a chain whose blocks overlap.

## Test

`TestAStartWaitsForLostBlocksThatArePublishedAgain`, which is expected to fail.

## Other options, and wrong guesses

The checker takes such a block for a live one if it was lost before the node's start, and a story pins that it does not if it was lost just after. The node cannot tell the two apart. I left the checker, since changing that makes it less strict.

## Cost

None.

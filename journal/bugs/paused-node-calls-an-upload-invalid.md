# After a pause of the node, a sound upload was called invalid

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

The node was stopped for 22 s while four clients sent their blocks. Each got 400 `invalid`, which no client repeats.

## Cause

The 20 s for a stalled body run on during the node's own pause, and every failed read was the client's fault.

## Fix

A body that times out gets 429 `busy`: nothing was published, and the same request may succeed.

## Test

`TestAnUploadThatTimesOutMayBeRepeated`, which failed before.

## Cost

A client that really stalls gets 429 too.

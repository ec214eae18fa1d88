# Close hung behind a Write

**Found by** an independent tester (a model).

## How it showed

With a reader that cleared its deadlines, about one `Close` in 150 never returned.

## Cause

`Close` interrupts a `Write` by a deadline, and the reader's call undid that before the writer woke.

## Fix

Once writing is finished, every write deadline is in the past.

## Test

`TestNoDeadlineMakesCloseWaitForAWrite`. Reading for the contract of `net.Listener` also showed that `Accept` could return a stream after `Close`, and lacked `ErrClosed` after the node's end: `TestAClosedListenerReturnsNoStream`.

## Cost

None.

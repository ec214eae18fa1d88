# An archive aborted on a number with two versions

**Found by** an independent tester (a model).

## How it showed

After a gap, which names no hashes, a request for a replaced number got 502 `aborted`.

## Cause

The archive passed on the `ErrConflict` of `Node.Open`.

## Fix

`Node.OpenHeld` picks the version that stands on that node, among those that its judge has not rejected.

## Test

`TestAnArchiveAnswersAReplacedNumberWithTheVersionThatStands`.

## Cost

None. The other versions are still read only by their hashes.

# A relay panicked on a Need after a top-up

**Found by** a tester (a model).

## How it showed

A relay with 30% loss died with `slice bounds out of range` within 8 blocks with spans.

## Cause

`reachOf` scaled a top-up by a member's need over the relay's own, with no cap. `onNeed` kept that as the member's limit, and `bareReach` sliced by it.

## Fix

`reachOf` returns at most the block's stripes. The limit's only other source, `advice.stripes`, had that cap already. The case then passed 5 runs of 5.

## Test

`TestANeedAfterATopUpReachesNoFurtherThanTheBlock`, which panics without the fix.

## Other options

A clamp at the slice would leave the wrong limit for its other readers.

## Cost

None: no stripe lies beyond the cap.

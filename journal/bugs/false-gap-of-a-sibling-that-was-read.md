# Open: a gap for an expired sibling that the reader has had

**Found by** seed 174 of `DeliveryThroughRandomFaults`, with [a patch](../alternatives/siblings-share-a-sync.patch) that changes only how many syncs a save takes. Without the patch the seed passes, by its timing.

## How it showed

A reader had both versions of block 26, and had them again as marked repeats after they had expired. It then moved to a node on an empty disk, through more forks, and got many repeats there.
Six minutes later that node told it of a gap at 26. Two other nodes held both versions, below their bases.

## Cause

Traced only in part. `Reader.Lacks` held the confirmed version to be surely missed: the position had six branches, none of which named it, and it was not among the expired blocks that the position had had, though only 3 of those 16 places were taken.
We did not find where the position dropped it, nor why the search did not fetch it. [Repeats that push real branches out](../expired-forks.md#a-position-full-of-repeats) are the first suspect.

## Test

None without the patch. With it: `go test ./internal/core/chain -run DeliveryThrough -first-delivery-schedule 174 -delivery-schedules 1 -v`.

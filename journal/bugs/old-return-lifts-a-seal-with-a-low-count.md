# An old return lifted a seal that had been stated with a lower count

**Found by** a tester, a model, on real nodes. It came with the rule for [trusted nodes that have lost the count](../seal-ends-on-evidence.md).

## How it showed

All saw a seal and a return. One trusted node lost its disk, and the key was sealed again while another was down. The entries were taken out, the first lost its disk again, and the second came back. A sealed node then delivered the thief's block.

## Cause

The seal had been stated with the counts 1 and 0, so the node kept 0. The old return, which the empty node copied, was above that on most trusted nodes. That rule ignored the third, which stated the seal with the same count.

## Fix

The rule yields to any trusted node that states a seal after that return.

## Test

`TestSealOutlastsAnOldReturnThoughALowerCountWasStated`, which failed before. The tester's script passes, and six earlier ones on seals and returns still do.

## Cost

If most trusted nodes have lost the count, and one that kept it was away during the return, a node that missed the return keeps the seal. It has the note `block_excluded`.

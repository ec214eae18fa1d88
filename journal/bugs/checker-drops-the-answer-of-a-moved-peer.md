# The checker dropped the answer of a peer that then moved

**Found by** the random schedule 151300320a.

## How it showed

It found a node ready with no quorum, though most of the addresses in its peers file had answered.

## Cause

It judged all answers by whom the file's addresses led to when the start ended.

## Fix

An answer counts if the file led to its peer when it came. The product did not change.

## Test

`TestSchedulesOfFewNodesThatWereOnceReadyAndBehind`.

## Cost

None.

# A retry of a rejected sibling made a second block

**Found by** an independent tester (a model), with the case `retry-of-rejected-sibling-makes-second-block`.

## How it showed

A primary got a block confirmed, and replaced it. The standby's judge rejected the first version. A retry of that on the standby got a new number.

## Cause

Rejected headers were compared only at numbers that were missing below the latest.

## Fix

A publish without a number is compared with all retained headers of its key that the judge rejects or defers.

## Test

`TestAStandbyNumbersABlockAboveRejectedOnes`.

## Cost

On a node with a judge of blocks, one more call to the event loop for each publish without a number. It was not measured.

## Other options, and what is left

A node keeps the headers of 32 rejected siblings of a key. A retry of an older one is not recognised.

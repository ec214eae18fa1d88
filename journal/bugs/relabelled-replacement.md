# A replacement that changed only its label could not be repeated

**Found by** the tester of the Go API (a model).

## How it showed

The repeat got `ErrSequence`. The rejected block's wait never ended, and its producer went on reading the rejected label.

## Cause

Repeats, reads and the end of a replaced publish all went by the body's hash. And a replacement whose bytes a successor names was signed without the flag, as if it restored a lost block.

## Fix

A repeat is looked up by hash and label. A replacement ends the wait for every other header of its number, and a lookup by hash prefers it. Bytes restore a block only if no version is held.

## Test

`TestAReplacementMayChangeTheLabelAlone`.

## Cost

None.

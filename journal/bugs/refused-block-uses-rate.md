# A block that the disk refused still used its key's rate

**Found by** a model that tested an earlier fix.

## How it showed

After a full disk had refused 14 MiB, at a limit of 1 MB a second, the next try got 429 for 13 s.

## Cause

A block is charged before it is signed, and a failed save gave nothing back.

## Fix

It does now. Hints that have already left stay charged.

## Test

`TestABlockThatTheDiskRefusesUsesNoneOfItsKeysRate`, which was expected to fail.

## Cost

None.

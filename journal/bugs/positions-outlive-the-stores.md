# Positions outlived the stores

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

After all operators removed the store, almost no proposal came by broadcast.

## Cause

The saved positions were above every new number.

## Fix

A start drops positions that are ahead of the node's own store.

## Test

`TestARelaunchNeedsAnEmptyStoreAndDropsItsPositions`. Without the fixes it fails before that check. The tester's case passes.

## Cost

None.

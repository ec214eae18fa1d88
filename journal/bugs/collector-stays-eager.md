# The collector stayed eager after the pool had emptied

**Found by** the reviewer of an earlier fix, a model.

## How it showed

By reading: the setting was changed only while the pool held bytes.

## Cause

An empty pool skipped the step, and a full one overrode `GOGC`.

## Fix

Each step scales the setting with which the process began.

## Test

`TestAPoolDoesNotDrawItsOwnSizeInGarbage`, whose new last check failed before.

## Cost

None.

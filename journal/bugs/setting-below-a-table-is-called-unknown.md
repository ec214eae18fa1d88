# A setting at the file's end was called unknown

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

`vote_capacity` after `[limits]` gave "unknown key: remove it".

## Cause

TOML puts it into the table above it.

## Fix

A key that belongs at the top is told to move there.

## Test

`TestAnUnknownKeyIsShownBesideTheKeysOfItsTable`, whose new case failed before.

## Cost

None.

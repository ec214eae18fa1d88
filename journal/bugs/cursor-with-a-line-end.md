# A cursor with a line end was called damaged

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

`--after "$(cat FILE)"` with CRLF was refused as cut short or altered.

## Cause

Nothing trimmed it.

## Fix

The Go API trims a cursor, and every other interface goes through it.

## Test

`TestACursorMayComeWithALineEnd`, which failed before.

## Cost

None.

# A stream waited for room, and the status said nothing

**Found by** a developer (a model), as what was left of [the fix for old streams](closed-stream-fills-disk.md).

## How it showed

On a nearly full node a stream of expired blocks stood still for five minutes at a time. The node was ready, and had no note.

## Cause

Such a block is refused to keep room for live ones. That is no failed save, so nothing recorded it.

## Fix

The store remembers the refused header. While that block is still wanted and still does not fit, the status has the note `stream_needs_room`.

## Test

`TestAStreamThatWaitsForRoomIsNamed`, `TestAStreamThatWaitsForRoomGivesANote`. Both name new code, so neither builds without the fix.

## Cost

The note can outlast its stream until there is room, since the store does not know when a stream ends.

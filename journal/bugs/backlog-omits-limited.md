# The backlog was 0 while a producer's blocks waited for room

**Found by** the fixers of other bugs (models), by reading.

## How it showed

A node lacked 16 blocks of a producer that was over its share of the disk, and `larkcast_catch_up_backlog_blocks` was 0.

## Cause

The backlog counted a producer only while one of its blocks was being fetched.

## Fix

It also counts one whose blocks are refused for a limit.

## Test

`TestBlocksThatWaitForRoomCountAsBacklog`.

## Cost

None.

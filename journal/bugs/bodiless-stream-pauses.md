# On a tight disk a stream without bodies paused for five minutes at a time

**Found by** a model that read the project's stated limits.

## How it showed

A client that took expired blocks from an archive, and read each body itself, waited five minutes for each disk-full.

## Cause

The store did not know that the body had been read, and kept the block for the client.

## Fix

It counts the streams that announced a block without its body, and the application's whole reads of it. Once they are even, the block may make room.

## Test

`TestAClientThatReadsEachBodyItselfGetsAnArchiveOnATightDiskWithoutPauses`.

## Cost

Reads name no stream. If one client reads a body twice, another's read may find it gone, and has to resume its stream before it.

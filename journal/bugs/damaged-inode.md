# One damaged inode in the store stopped the start

**Found by** a model that tried a public bug report of another system here.

## How it showed

With one bit flipped in a segment's inode on ext4, the start failed with `lstat: bad message`, though peers held all its blocks.

## Cause

`dir.List` failed as a whole for one entry, and only EIO counted as a fault of the disk.

## Fix

Such a file is listed with an unknown size and treated as [unread](read-error-at-start.md). Every read error counts as the disk's, except a shortage of descriptors or memory.

## Test

`TestFilesThatCannotBeReadAtAStartAreLeftAloneAndReadAgain`, with `noSize`, which models the listing. Only the case script has a real damaged inode.

## Cost

None.

# With its lock file removed, two nodes shared a folder

**Found by** a model that tried a public bug report of another system here.

## How it showed

`lock` was removed under a running node, and a second one started on another port. Of 8 confirmed blocks 2 reused a number and 4 were lost.

## Cause

The lock was on a file's inode, and the second node made a new file.

## Fix

The folder itself is locked. The file is locked too, since earlier releases know only that.

## Test

`TestAFolderStaysLockedWhenItsLockFileIsRemoved`.

## Cost

None.
